// Where the files of proto/baton/claims.proto are, and how they are written and read.
#pragma once

#include <fmt/core.h>
#include <google/protobuf/text_format.h>

#include <algorithm>

#include "base/ids.h"
#include "baton/claims.pb.h"
#include "baton/record.pb.h"
#include "storage/series.h"

namespace baton::storage {

inline std::string claims_folder(const VmName& vm) {
  return "vms/" + vm.value;
}

inline std::string runs_folder(const std::string& host) {
  return "hosts/" + host;
}

// See Storage::write_draft.
inline std::string draft_file(const VmName& vm, uint64_t token) {
  return fmt::format("{}/.draft-{}", claims_folder(vm), token);
}

// A claims::End, by which the holder's host says that the process has ended.
inline std::string end_file(const VmName& vm, const claims::Holder& holder) {
  return fmt::format("{}/ended-{}-{}", claims_folder(vm), holder.host(), holder.token());
}

// A claims::End too. The guest was stopped after that process had ended in some other way, such as a failure to start.
inline std::string stop_file(const VmName& vm, const claims::Holder& holder) {
  return fmt::format("{}/stopped-{}-{}", claims_folder(vm), holder.host(), holder.token());
}

inline std::string numbered(const std::string& folder, uint64_t number) {
  return fmt::format("{}/{}", folder, number);
}

inline std::string to_text(const google::protobuf::Message& message) {
  std::string text;
  google::protobuf::TextFormat::PrintToString(message, &text);
  return text;
}

inline std::string to_text(const claims::Claim& claim) {
  return (claim.sealed() ? std::string{kSeal} : "") + to_text(static_cast<const google::protobuf::Message&>(claim));
}

inline bool is_whole(const claims::Claim& claim) {
  return !claim.holders().empty() && std::ranges::all_of(claim.holders(), is_valid_name, &claims::Holder::host);
}

inline bool is_whole(const claims::End& /*end*/) {
  return true;
}

inline bool is_whole(const claims::JournalMark& /*mark*/) {
  return true;
}

inline bool is_whole(const claims::Runs& runs) {
  return !runs.written_by().empty() && std::ranges::count(runs.open(), 0, &claims::Runs::Run::machines_size) == 0;
}

// False if the file is damaged.
template <typename Message>
bool from_text(const std::string& text, Message& message) {
  google::protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  bool is_sealed = false;
  if constexpr (std::same_as<Message, claims::Claim>) is_sealed = text.starts_with(kSeal);
  if (!parser.ParseFromString(text.substr(is_sealed ? 1 : 0), &message)) return false;
  // A search goes by that byte.
  if constexpr (std::same_as<Message, claims::Claim>) message.set_sealed(is_sealed);
  return is_whole(message);
}

}  // namespace baton::storage
