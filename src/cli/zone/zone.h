// Asks several cells at once, and keeps track of those that did not answer.
#pragma once

#include <future>
#include <map>
#include <string>

#include "cli/client.h"
#include "cli/error.h"

namespace baton::cli {

// By cell: why it gave no answer.
using Missing = std::map<std::string, std::string>;

// "cells a and b did not answer (a: why)".
std::string describe(const Missing& missing);

template <typename Answer>
struct Gathered {
  std::map<std::string, Answer> answers;
  Missing missing;
  // What one of the cells that are in neither map said.
  std::string not_found;

  // Throws unless some cell has an answer.
  Gathered require_some() && {
    if (answers.empty() && !missing.empty()) throw Error(Exit::kUnreachable, describe(missing));
    if (answers.empty()) throw Error(Exit::kNotFound, not_found.empty() ? "no cell has a record of it" : not_found);
    return std::move(*this);
  }
};

// Makes each cell's call on a thread of its own. Throws only if the request itself is bad.
template <typename Answer>
Gathered<Answer> gather_all(const std::map<std::string, std::function<Answer()>>& calls) {
  std::map<std::string, std::future<Answer>> results;
  for (const auto& [cell, call] : calls) results[cell] = std::async(std::launch::async, call);
  Gathered<Answer> gathered;
  for (auto& [cell, result] : results) {
    try {
      gathered.answers.emplace(cell, result.get());
    } catch (const Error& error) {
      if (error.exit() == Exit::kBadInput) throw;
      (error.exit() == Exit::kNotFound ? gathered.not_found : gathered.missing[cell]) = error.what();
    }
  }
  return gathered;
}

class Zone {
 public:
  // A strict read waits out an election in less.
  static constexpr Duration kUsualPatience = 4s;

  void add(const std::string& cell, Client client) { clients_.emplace(cell, std::move(client)); }
  std::map<std::string, Client>& clients() { return clients_; }

  // Calls `ask(cell, client)` for every cell at once.
  template <typename Ask>
  auto gather(const Ask& ask) {
    std::map<std::string, std::function<std::invoke_result_t<Ask, const std::string&, Client&>()>> calls;
    for (auto& entry : clients_) calls[entry.first] = [&] { return ask(entry.first, entry.second); };
    return gather_all(calls);
  }

 private:
  std::map<std::string, Client> clients_;
};

}  // namespace baton::cli
