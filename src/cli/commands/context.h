// What every command shares: the global flags, the way to the cluster, and the form of the output.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/client.h"
#include "cli/error.h"
#include "cli/local/local_cluster.h"
#include "cli/output/views.h"

namespace baton::cli {

// One piece of output, in both forms. The JSON is one line, without its end.
struct View {
  std::string text;
  std::string json;
  // Nothing will change after this.
  bool last = false;
};

std::string to_json(const google::protobuf::Message& message);

template <typename Resource>
View detail_view(const Resource& resource) {
  return {details(resource), to_json(resource)};
}

template <typename Resource>
View list_view(const std::vector<Resource>& resources) {
  std::string json;
  for (const Resource& resource : resources) json += (json.empty() ? "" : ",") + to_json(resource);
  return {table(resources), "[" + json + "]"};
}

class Context {
 public:
  struct Flags {
    std::string dir = LocalCluster::default_dir();
    std::vector<std::string> controllers;
    std::string certs;
    bool insecure = false;
    Duration timeout = 15s;
    // The same, if it was given.
    std::optional<Duration> longest_wait;
    Duration max_age{};
    std::string token_file;
    std::string idempotency_key;
    std::vector<std::string> etags;
    bool json = false;
    bool watch = false;
  };

  Flags flags;
  // What the program returns if the command throws nothing.
  Exit exit = Exit::kOk;
  // The names that --all stood for.
  std::vector<std::string> meant_by_all;

  Client& client();
  // The same for the whole command, and so for each retry of its call.
  const std::string& idempotency_key();
  v1::ChangeRequest change(const std::string& name);
  // That of --etag, or else the cluster's or that VM's, as of when the command was given.
  const std::string& etag(const std::string& vm = "");
  // Gives a request the command's key and the cluster's etag.
  template <typename Request>
  Request dated(Request request) {
    request.set_idempotency_key(idempotency_key());
    request.set_etag(etag());
    return request;
  }
  // One for each name: those of --etag, or else what `read` finds now. A command is about the moment at which it is
  // given, so they are read at once or not at all. Only the call that quotes them is repeated.
  std::vector<std::string> etags(const std::vector<std::string>& names,
                                 const std::function<std::string(Client&, const std::string&)>& read);
  // For a command that got no answer. A repeat must quote what this one saw, or it could undo what was done since.
  std::string advice_on_repeating() const;
  // Called on each turn of a wait for some result. Throws, saying `what`, once the command has waited for --timeout.
  void limit_wait(const std::string& what);

  void print(const View& view) const;
  // For people only: JSON output leaves it out.
  void say(const std::string& text) const;
  // Prints the view once or, with --watch, again whenever it changes.
  void show(const std::function<View()>& look) const;
  // Shows progress until the last view. JSON output has only that one, unless --watch is given.
  void follow(const std::function<View()>& look) const;

 private:
  std::optional<Client> client_;
  std::optional<Time> waits_since_;
  bool has_used_key_ = false;
  bool awaits_etag_ = false;
};

// Another controller may answer the next look, and know less. Progress still never runs backwards.
class HighWater {
 public:
  template <typename Resource>
  Resource operator()(Resource resource) {
    highest_ = std::max(highest_, resource.percent_done());
    resource.set_percent_done(highest_);
    return resource;
  }

 private:
  double highest_ = 0;
};

}  // namespace baton::cli
