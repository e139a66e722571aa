// Each call is one atomic step on a map of paths.
#include "storage/memory_storage.h"

#include <algorithm>

namespace baton::storage {
namespace {

using Status = Result::Status;

std::string folder_of(const std::string& path) {
  return path.substr(0, path.rfind('/'));
}

Result answer_to_search(const std::string& folder, const Series::Newest& found) {
  if (found.number == 0) return {.status = Status::kAbsent};
  if (!found.content) return {.error = folder + '/' + std::to_string(found.number) + " has gone"};
  return {.status = Status::kOk, .number = found.number, .content = *found.content};
}

Result add_claim(MemoryStorage::Files& files, const std::string& path, const std::string& content) {
  const bool is_new = files.try_emplace(path, content).second;
  return {.status = is_new ? Status::kOk : Status::kExists, .number = MemorySeries(files, folder_of(path)).floor()};
}

}  // namespace

std::optional<std::string> MemorySeries::read(uint64_t number) const {
  const auto file = files_.find(prefix_ + std::to_string(number));
  return file == files_.end() ? std::nullopt : std::optional{file->second};
}

uint64_t MemorySeries::size_of(const char* name) const {
  const auto file = files_.find(prefix_ + name);
  return file == files_.end() ? 0 : file->second.size();
}

void MemorySeries::raise_floor(uint64_t number) const {
  files_[prefix_ + kFloorName].resize(std::max(number, floor()));
}

void MemoryStorage::create(std::string path, std::string content, Done done) {
  auto operation = [&files = files_, path = std::move(path), content = std::move(content)] {
    return Result{.status = files.try_emplace(path, content).second ? Status::kOk : Status::kExists};
  };
  schedule(10, std::move(operation), std::move(done));
}

void MemoryStorage::extend(std::string path, uint64_t size, Done done) {
  auto operation = [&files = files_, path = std::move(path), size] {
    if (size == 0 && !files.contains(path)) return Result{.status = Status::kOk};
    std::string& file = files[path];
    if (file.size() < size) file.resize(size);
    return Result{.status = Status::kOk, .number = file.size()};
  };
  schedule(5, std::move(operation), std::move(done));
}

void MemoryStorage::read(std::string path, Done done) {
  auto operation = [&files = files_, path = std::move(path)] {
    const auto file = files.find(path);
    if (file == files.end()) return Result{.status = Status::kAbsent};
    return Result{.status = Status::kOk, .content = file->second};
  };
  schedule(kRequestsToRead, std::move(operation), std::move(done));
}

void MemoryStorage::look_for(std::string path, Done done) {
  auto operation = [&files = files_, path = std::move(path)] {
    const auto is_within = [&](const auto& file) { return file.first.starts_with(path); };
    const auto file = path.ends_with('/') ? std::ranges::find_if(files, is_within) : files.find(path);
    if (file == files.end()) return Result{.status = Status::kAbsent};
    return Result{.status = Status::kOk, .number = file->second.size()};
  };
  schedule(kRequestsToRead, std::move(operation), std::move(done));
}

void MemoryStorage::read_newest(std::string folder, uint64_t known, Done done) {
  auto operation = [&files = files_, folder = std::move(folder), known] {
    return answer_to_search(folder, MemorySeries(files, folder).newest(known));
  };
  schedule(5, std::move(operation), std::move(done));
}

void MemoryStorage::read_newest_claim(std::string folder, uint64_t known, Done done) {
  auto operation = [&files = files_, folder = std::move(folder), known] {
    return answer_to_search(folder, MemorySeries(files, folder).newest_claim(known));
  };
  schedule(6, std::move(operation), std::move(done));
}

void MemoryStorage::create_claim(std::string path, std::string content, Done done) {
  auto operation = [&files = files_, path = std::move(path), content = std::move(content)] {
    return add_claim(files, path, content);
  };
  schedule(11, std::move(operation), std::move(done));
}

void MemoryStorage::delete_claims_before(std::string folder, uint64_t number) {
  auto operation = [&files = files_, folder = std::move(folder), number] {
    MemorySeries(files, folder).delete_claims_before(number);
    return Result{.status = Status::kOk};
  };
  schedule(2 * kClaimsPerDeletion, std::move(operation), [](const Result&) {});
}

void MemoryStorage::write_draft(std::string draft, std::string content, uint64_t known, Done done) {
  auto operation = [&files = files_, draft = std::move(draft), content = std::move(content), known] {
    Result result{.status = Status::kOk};
    if (known != 0) {
      const auto file = files.find(folder_of(draft) + '/' + std::to_string(known));
      if (file == files.end()) return Result{.status = Status::kAbsent};
      result.content = file->second;
    }
    files[draft] = content;
    return result;
  };
  schedule(known == 0 ? 5 : 7, std::move(operation), std::move(done));
}

void MemoryStorage::publish(std::string draft, std::string path, bool in_pause, Done done) {
  auto operation = [&files = files_, draft = std::move(draft), path = std::move(path), in_pause] {
    const auto file = files.find(draft);
    if (file == files.end()) return Result{.error = draft + " has gone"};
    Result result = add_claim(files, path, file->second);
    if (!in_pause) files.erase(draft);
    return result;
  };
  schedule(in_pause ? 5 : 6, std::move(operation), std::move(done));
}

void MemoryStorage::discard(std::string draft) {
  auto operation = [&files = files_, draft = std::move(draft)] {
    files.erase(draft);
    return Result{.status = Status::kOk};
  };
  schedule(1, std::move(operation), [](const Result&) {});
}

void MemoryStorage::rehearse(std::string /*folder*/, std::function<void(Rehearsed)> done) {
  schedule(
      12, [] { return Result{.status = Status::kOk}; },
      [done = std::move(done)](const Result& result) { done({.error = result.error}); });
}

void MemoryStorage::examine_mount(Done done) {
  schedule(
      2, [refusal = mount_refusal] { return Result{.status = Status::kOk, .content = refusal}; }, std::move(done));
}

}  // namespace baton::storage
