// Reads the cluster's id, then the storage's, and then the mount's options.
#include "storage/mount.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

namespace baton::storage {
namespace {

using Status = Result::Status;

std::string id_in(const Result& file) {
  return std::string(absl::StripAsciiWhitespace(file.content));
}

}  // namespace

void Mount::set_recorded(const std::string& id) {
  if (std::exchange(recorded_, id) != id) decide();
}

void Mount::set_registration(std::string path) {
  registration_ = std::move(path);
  storage_.expect_file(registration_);
}

void Mount::set_verdict(const v1::HostStorage& recorded) {
  is_copy_ = recorded.is_copy() && !recorded.unconfirmed();
  std::string doubt = is_copy_ ? recorded.refusal() : "";
  // A host that could not register is checked only once it has.
  const bool is_unchecked = !recorded.is_copy() && !recorded.refusal().empty() && refusal().empty();
  if (recorded.unconfirmed() || is_unchecked)
    doubt = "no other host has yet confirmed that this host's mount is not a copy";
  if (std::exchange(doubt_, doubt) != doubt) on_news_();
}

Time Mount::advance(Time now) {
  if (looking_ || !in_doubt_) return kNever;
  if (const Time due = retry_.due(now); now < due) return due;
  looking_ = true;
  in_doubt_ = false;
  storage_.read(kClusterIdFile, lifetime_.guard([this](const Result& result) { on_cluster_id(result); }));
  return kNever;
}

void Mount::on_cluster_id(const Result& result) {
  if (result.status == Status::kFailed) return fail(result.error);
  if (result.status == Status::kAbsent) {
    return fail(fmt::format("--storage-dir has no file {}; mount it, or only if it is new, run `baton storage create`",
                            kClusterIdFile));
  }
  if (!cluster_.is(id_in(result))) {
    return fail(fmt::format("--storage-dir is not that of cluster '{}', by its file {}; correct the flag",
                            cluster_.value, kClusterIdFile));
  }
  read_id();
}

void Mount::read_id() {
  storage_.read(kStorageIdFile, lifetime_.guard([this](const Result& result) { on_id(result); }));
}

void Mount::on_id(const Result& result) {
  if (result.status == Status::kFailed) return fail(result.error);
  if (result.status == Status::kAbsent) return give_id();
  if (!is_valid_name(id_in(result))) {
    return fail(fmt::format("the file {} in --storage-dir is damaged; write the id that `baton host show` gives to it",
                            kStorageIdFile));
  }
  storage_.examine_mount(lifetime_.guard([this, id = id_in(result)](const Result& mount) {
    mount.status == Status::kFailed ? fail(mount.error) : look_for_registration(id, mount.content);
  }));
}

// A folder that hosts have used, and that has no id, is a backup from 0.3.0, which knew of only one storage.
void Mount::give_id() {
  const std::string fresh = fmt::format("{:016x}", seed_ + ids_offered_++);
  if (recorded_.empty()) return create_id(fresh);
  storage_.look_for("hosts/", lifetime_.guard([this, fresh](const Result& runs) {
    if (runs.status == Status::kFailed) return fail(runs.error);
    create_id(runs.status == Status::kOk && !recorded_.empty() ? recorded_ : fresh);
  }));
}

// Of the hosts that race, one succeeds. All go by what they read afterwards.
void Mount::create_id(const std::string& id) {
  storage_.create(kStorageIdFile, id + '\n', lifetime_.guard([this](const Result& created) {
    created.status == Status::kOk ? read_id() : fail(created.error);
  }));
}

void Mount::look_for_registration(const std::string& id, const std::string& refusal) {
  if (registration_.empty() || id != id_in_use_) return on_found(id, refusal);
  storage_.look_for(registration_, lifetime_.guard([this, id, refusal](const Result& result) {
    if (result.status == Status::kFailed) return fail(result.error);
    lacks_registration_ = result.status == Status::kAbsent;
    on_found(id, refusal);
  }));
}

void Mount::on_found(const std::string& id, const std::string& refusal) {
  looking_ = false;
  found_.emplace().set_id(id);
  found_->set_refusal(refusal);
  decide();
  if (is_usable() && refusal.empty()) {
    retry_.reset();
  } else {
    in_doubt_ = true;
    retry_.on_failure();
  }
  on_news_();
}

void Mount::decide() {
  if (found_ && id_in_use_.empty() && is_allowed(found_->id())) id_in_use_ = found_->id();
  const std::string& expected = id_in_use_.empty() ? recorded_ : id_in_use_;
  storage_.expect(expected, is_usable() && refusal().empty(), lifetime_.guard([this] {
    look_again();
    on_news_();
  }));
  if (!found_) return;
  error_ = is_allowed(found_->id()) || is_usable() ? "" : describe_wrong_storage(found_->id(), recorded_);
}

// A storage that is in use says for itself that it fails, to each call.
void Mount::fail(std::string error) {
  looking_ = false;
  in_doubt_ = true;
  retry_.on_failure();
  if (!is_usable()) error_ = std::move(error);
  on_news_();
}

}  // namespace baton::storage
