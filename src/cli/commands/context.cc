// Finds the cluster, and prints views once or as they change.
#include "cli/commands/context.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <random>
#include <thread>

#include "cli/output/screen.h"

namespace baton::cli {

std::string to_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  if (!status.ok()) throw Error(Exit::kFailed, "cannot write the answer as JSON: " + status.ToString());
  return json;
}

Client& Context::client() {
  if (client_) return *client_;
  Access access = flags.controllers.empty() ? LocalCluster::open(flags.dir).access() : Access{flags.controllers};
  if (!flags.certs.empty() || flags.insecure) access.certs = flags.certs;
  if (access.certs.empty() && !flags.insecure) {
    throw Error(Exit::kBadInput, "--controllers needs --certs with your certificate's directory, or --insecure");
  }
  client_.emplace(access, flags.timeout);
  client_->set_max_age(flags.max_age);
  if (!flags.token_file.empty()) client_->set_token_file(flags.token_file);
  return *client_;
}

const std::string& Context::idempotency_key() {
  has_used_key_ = true;
  if (flags.idempotency_key.empty()) {
    std::random_device random;
    flags.idempotency_key = fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
  }
  return flags.idempotency_key;
}

v1::ChangeRequest Context::change(const std::string& name) {
  v1::ChangeRequest request;
  request.set_name(name);
  request.set_idempotency_key(idempotency_key());
  return request;
}

const std::string& Context::etag(const std::string& vm) {
  if (flags.etags.size() > 1) throw Error(Exit::kBadInput, "this command takes only one --etag");
  if (flags.etags.empty()) {
    awaits_etag_ = true;
    const std::string etag = vm.empty() ? client().first_etag() : client().first_etag_of_vm(vm);
    awaits_etag_ = false;
    flags.etags = {etag.empty() ? "none" : etag};
  }
  return flags.etags[0];
}

std::vector<std::string> Context::etags(const std::vector<std::string>& names,
                                        const std::function<std::string(Client&, const std::string&)>& read) {
  if (flags.etags.size() == names.size()) return flags.etags;
  if (!flags.etags.empty()) throw Error(Exit::kBadInput, "give one --etag for each name, in the same order");
  std::vector<std::string> etags;
  for (const std::string& name : names) {
    const std::string etag = client().without_waiting([&] { return read(client(), name); });
    etags.push_back(etag.empty() ? "none" : etag);
  }
  return flags.etags = etags;
}

std::string Context::advice_on_repeating() const {
  if (!has_used_key_) return "";
  if (awaits_etag_) return ". This command sent no change; look again before you repeat it";
  std::string advice = ". To repeat the change safely, ";
  if (!meant_by_all.empty()) advice += fmt::format("put {} in place of --all, and ", fmt::join(meant_by_all, " "));
  advice += "add ";
  for (const std::string& etag : flags.etags) advice += "--etag " + etag + " ";
  return advice + "--idempotency-key " + flags.idempotency_key;
}

void Context::limit_wait(const std::string& what) {
  const Time now = Time::clock::now();
  if (!waits_since_) waits_since_ = now;
  if (flags.longest_wait && now - *waits_since_ >= *flags.longest_wait)
    throw Error(Exit::kFailed, fmt::format("after {}, {}", to_string(*flags.longest_wait), what));
}

void Context::print(const View& view) const {
  cli::print(flags.json ? view.json + "\n" : view.text);
}

void Context::say(const std::string& text) const {
  if (!flags.json) cli::print(text);
}

void Context::show(const std::function<View()>& look) const {
  if (flags.watch) return follow(look);
  print(look());
}

void Context::follow(const std::function<View()>& look) const {
  constexpr Duration kLookEvery = 200ms;
  // A log needs fewer lines than an eye does frames.
  constexpr int kLooksPerLogLine = 5;
  const bool in_place = !flags.json && output_is_terminal();
  const bool quiet = flags.json && !flags.watch;
  Screen screen(in_place);
  for (int looks = 0;; ++looks, std::this_thread::sleep_for(kLookEvery)) {
    const View view = look();
    const std::string frame = flags.json ? view.json + "\n" : view.text;
    if (view.last) return screen.finish(frame);
    if (!quiet && (in_place || looks % kLooksPerLogLine == 0)) screen.draw(frame);
  }
}

}  // namespace baton::cli
