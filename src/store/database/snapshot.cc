// Asks each member in turn for a snapshot of its database, and replays the writes in it.
#include "store/database/snapshot.h"

#include <fcntl.h>

#include <cstdlib>
#include <optional>
#include <thread>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "security/grpc.h"
#include "security/grpc_clock.h"
#include "store/checksum.h"
#include "store/database/database.h"

namespace baton::store {
namespace {

// How long one member may be silent before the next is asked. It doubles with each round.
constexpr Duration kFirstSilence = 3s;
constexpr Duration kBetweenRounds = 100ms;
constexpr int kKeysInQuestion = 1000;

// A read that goes through the leader. Once it is answered, this member has every write that was confirmed before.
// etcd counts in its index in memory, which damage to its file does not reach.
std::optional<KeyCount> count_keys(const std::shared_ptr<grpc::Channel>& member, Duration silence) {
  grpc::ClientContext context;
  context.set_deadline(security::deadline_in(silence));
  etcdserverpb::RangeRequest request;
  request.set_key(std::string(1, '\0'));
  request.set_range_end(request.key());
  request.set_count_only(true);
  etcdserverpb::RangeResponse response;
  if (!etcdserverpb::KV::Stub{member}.Range(&context, request, &response).ok()) return std::nullopt;
  return KeyCount{.revision = response.header().revision(), .keys = response.count()};
}

// False if the member fails or falls silent.
bool download(const std::shared_ptr<grpc::Channel>& member, int file, Duration silence) {
  grpc::ClientContext context;
  grpc::CompletionQueue queue;
  const auto completes = [&] {
    void* tag = nullptr;
    bool succeeded = false;
    if (queue.AsyncNext(&tag, &succeeded, security::deadline_in(silence)) == grpc::CompletionQueue::TIMEOUT) {
      context.TryCancel();
      queue.Next(&tag, &succeeded);
    }
    return succeeded;
  };
  etcdserverpb::Maintenance::Stub maintenance{member};
  const auto stream = maintenance.AsyncSnapshot(&context, {}, &queue, &context);
  etcdserverpb::SnapshotResponse part;
  int error = 0;
  for (bool more = completes(); more && error == 0;) {
    part.Clear();
    stream->Read(&part, &context);
    more = completes();
    errno = ENOSPC;  // What a short write means.
    if (more && ::write(file, part.blob().data(), part.blob().size()) != std::ssize(part.blob())) error = errno;
  }
  if (error != 0) context.TryCancel();
  grpc::Status status;
  stream->Finish(&status, &context);
  completes();
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot write a snapshot of the store");
  return status.ok();
}

Descriptor unnamed_file(const std::filesystem::path& directory) {
  std::string name = directory / ".baton-snapshot-XXXXXX";
  Descriptor file{::mkostemp(name.data(), O_CLOEXEC)};
  if (!file) throw_system_error("cannot write in " + directory.string());
  ::unlink(name.c_str());
  return file;
}

struct Replayed {
  std::map<std::string, std::string> values;
  int64_t revision = 0;
  // The revision of each key's last erasure.
  std::map<std::string, int64_t> erasures;
};

// A disk that loses a write can leave an older version of the newest page, which is well formed. So the file must reach
// the revision that was `confirmed`.
Replayed replay(const Descriptor& file, KeyCount confirmed) {
  Replayed replayed;
  const auto on_write = [&](mvccpb::KeyValue& pair, bool erased) {
    replayed.revision = pair.mod_revision();
    if (erased) {
      replayed.values.erase(pair.key());
      replayed.erasures[pair.key()] = pair.mod_revision();
    } else {
      const auto erasure = replayed.erasures.find(pair.key());
      if (erasure != replayed.erasures.end() && pair.create_revision() < erasure->second) {
        throw std::runtime_error("a key has outlived its erasure");
      }
      replayed.values[pair.key()] = without_checksum(pair.key(), std::move(*pair.mutable_value()));
    }
  };
  const Bookkeeping noted = read_database("/proc/self/fd/" + std::to_string(file.get()), on_write, confirmed);
  if (std::max(replayed.revision, noted.oldest_revision()) < confirmed.revision) {
    throw std::runtime_error("it lacks revision " + std::to_string(confirmed.revision));
  }
  return replayed;
}

// The record of an erasure has no checksum, but the member's index in memory knows which keys exist. So this throws
// std::runtime_error if a key has outlived its erasure there, as of `revision` (0: now). False if it gets no answer.
bool check_erasures(const Replayed& replayed, const std::shared_ptr<grpc::Channel>& member, int64_t revision,
                    Duration silence) {
  for (auto next = replayed.erasures.begin(); next != replayed.erasures.end();) {
    etcdserverpb::TxnRequest request;
    for (; next != replayed.erasures.end() && request.success_size() < kKeysInQuestion; ++next) {
      etcdserverpb::RangeRequest& range = *request.add_success()->mutable_request_range();
      range.set_key(next->first);
      range.set_revision(revision);
      range.set_keys_only(true);
      range.set_serializable(true);
    }
    grpc::ClientContext context;
    context.set_deadline(security::deadline_in(silence));
    etcdserverpb::TxnResponse response;
    if (!etcdserverpb::KV::Stub{member}.Txn(&context, request, &response).ok()) return false;
    for (const etcdserverpb::ResponseOp& part : response.responses()) {
      for (const mvccpb::KeyValue& pair : part.response_range().kvs()) {
        const auto erasure = replayed.erasures.find(pair.key());
        if (erasure != replayed.erasures.end() && pair.create_revision() < erasure->second) {
          throw std::runtime_error("an erasure names a key that exists");
        }
      }
    }
  }
  return true;
}

// With the count, this shows that the member has no other keys either. It does nothing once the revision is compacted.
void check_keys(const Replayed& replayed, const std::shared_ptr<grpc::Channel>& member, Duration silence) {
  for (auto next = replayed.values.begin(); next != replayed.values.end();) {
    etcdserverpb::TxnRequest request;
    for (; next != replayed.values.end() && request.success_size() < kKeysInQuestion; ++next) {
      etcdserverpb::RangeRequest& range = *request.add_success()->mutable_request_range();
      range.set_key(next->first);
      range.set_revision(replayed.revision);
      range.set_count_only(true);
      range.set_serializable(true);
    }
    grpc::ClientContext context;
    context.set_deadline(security::deadline_in(silence));
    etcdserverpb::TxnResponse response;
    if (!etcdserverpb::KV::Stub{member}.Txn(&context, request, &response).ok()) return;
    const auto is_absent = [](const etcdserverpb::ResponseOp& part) { return part.response_range().count() == 0; };
    if (std::ranges::any_of(response.responses(), is_absent)) throw std::runtime_error("an erased key has come back");
  }
}

}  // namespace

std::map<std::string, std::string> read_snapshot(const EtcdStore::Options& options,
                                                 const std::filesystem::path& scratch, Duration patience) {
  const auto credentials = security::client_credentials(options.certificates);
  const Time give_up_at = Time::clock::now() + patience;
  std::string damage;
  for (Duration silence = kFirstSilence; damage.empty(); silence = std::min(2 * silence, patience)) {
    for (const std::string& address : options.members) {
      const auto member = security::connect(address, security::kStoreName, credentials);
      const std::optional<KeyCount> confirmed = count_keys(member, std::min(silence, patience));
      if (!confirmed) continue;
      const Descriptor file = unnamed_file(scratch);
      if (!download(member, file.get(), silence)) continue;
      try {
        Replayed replayed = replay(file, *confirmed);
        // The snapshot's revision may have been compacted since.
        if (!check_erasures(replayed, member, replayed.revision, silence) &&
            !check_erasures(replayed, member, 0, silence)) {
          continue;
        }
        check_keys(replayed, member, silence);
        replayed.values.erase(kChecksumsKey);
        return std::move(replayed.values);
      } catch (const std::runtime_error& error) {
        damage = "the store's member " + address + " has sent a damaged database: " + error.what();
      }
    }
    if (damage.empty() && Time::clock::now() > give_up_at) throw NoAnswer("no member of the store answers");
    std::this_thread::sleep_for(kBetweenRounds);
  }
  throw std::runtime_error(damage);
}

}  // namespace baton::store
