// A log is a series of segment files. A segment is a series of frames: 8 bytes of length, a walpb.Record, and padding
// to a multiple of 8. Each record has the CRC-32C of the data of every record so far.
#include "store/member/write_ahead_log.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/endian/buffers.hpp>
#include <fstream>
#include <functional>
#include <vector>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "etcd/wal/walpb/record.pb.h"

namespace baton::member {
namespace {

namespace fs = std::filesystem;

enum RecordType { kMetadata = 1, kEntry = 2, kState = 3, kChecksum = 4, kSnapshot = 5 };

// The low 56 bits are the record's size. The high byte is 0x80 plus the padding, if there is any.
using FrameHeader = boost::endian::little_uint64_buf_t;
constexpr int kSizeBits = 56;
constexpr uint64_t kLargestRecord = 16 << 20;
constexpr uint64_t kSector = 512;

uint64_t size_in(const FrameHeader& header) {
  return header.value() & ((uint64_t{1} << kSizeBits) - 1);
}

constexpr uint64_t padding_after(uint64_t size) {
  return -size % 8;
}

FrameHeader header_for(uint64_t size) {
  const uint64_t padding = padding_after(size);
  return FrameHeader{size | (padding == 0 ? 0 : (0x80 | padding) << kSizeBits)};
}

bool parses_exactly(const std::string& data, google::protobuf::Message& message) {
  return message.ParseFromString(data) && message.GetReflection()->GetUnknownFields(message).empty();
}

// No checksum covers a record's type. But an entry and a state do not pass for each other, since the one has its type
// where the other has its term, and the rest have their places. `place` is 0 for a segment's first record.
bool has_its_own_type(const walpb::Record& record, size_t place) {
  if (raftpb::Entry entry; record.type() == kEntry) {
    return parses_exactly(record.data(), entry) && entry.type() != raftpb::EntryConfChangeV2 && entry.term() != 0;
  }
  if (raftpb::HardState state; record.type() == kState) {
    return parses_exactly(record.data(), state) && state.term() != 0 && state.has_commit();
  }
  return record.type() == (place == 0 ? kChecksum : place == 1 ? kMetadata : kSnapshot);
}

uint32_t extend_checksum(uint32_t checksum, const std::string& data) {
  // Boost holds its remainder before the final inversion, and takes it in the opposite bit order.
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder |= (~checksum >> bit & 1) << (31 - bit);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc{remainder};
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

struct Tail {
  fs::path segment;
  // These two are as of the end of the last good frame.
  uint64_t offset = 0;
  uint32_t checksum = 0;
  Position last_entry;
  Position last_snapshot;
  raftpb::HardState state;

  // A follower that is sent a snapshot has no entries up to it.
  Position position() const { return std::max(last_entry, last_snapshot); }
};

void apply(const walpb::Record& record, Tail& tail) {
  if (raftpb::Entry entry; record.type() == kEntry && entry.ParseFromString(record.data())) {
    tail.last_entry = {entry.term(), entry.index()};
  } else if (walpb::Snapshot snapshot; record.type() == kSnapshot && snapshot.ParseFromString(record.data())) {
    tail.last_snapshot = {snapshot.term(), snapshot.index()};
  } else if (record.type() == kState) {
    tail.state.ParseFromString(record.data());
  }
}

void read_segment(const fs::path& segment, Tail& tail, const std::function<void(const walpb::Record&)>& on_record) {
  tail.segment = segment;
  tail.offset = 0;
  std::ifstream file{segment, std::ios::binary};
  FrameHeader header{};
  std::string frame;
  walpb::Record record;
  for (size_t place = 0; file.read(reinterpret_cast<char*>(&header), sizeof header); ++place) {
    const uint64_t size = size_in(header);
    // etcd takes the padding from the header, and would lose its place.
    if (size == 0 || size > kLargestRecord || header.value() != header_for(size).value()) return;
    frame.resize(size + padding_after(size));
    if (!file.read(frame.data(), std::ssize(frame)) || !record.ParseFromArray(frame.data(), static_cast<int>(size))) {
      return;
    }
    if (record.type() != kChecksum && record.crc() != extend_checksum(tail.checksum, record.data())) return;
    if (!has_its_own_type(record, place)) return;
    tail.checksum = record.crc();
    tail.offset += sizeof header + frame.size();
    on_record(record);
  }
}

std::vector<fs::path> segments_of(const fs::path& etcd_directory) {
  std::vector<fs::path> segments;
  std::error_code missing;
  for (const fs::directory_entry& file : fs::directory_iterator{etcd_directory / "member/wal", missing}) {
    if (file.path().extension() == ".wal") segments.push_back(file);
  }
  std::ranges::sort(segments);
  return segments;
}

Tail read_tail(const fs::path& etcd_directory) {
  const std::vector<fs::path> segments = segments_of(etcd_directory);
  // The last segment is enough, unless it is so new that it holds no entry.
  Tail tail;
  for (size_t first = segments.size(); first-- > 0 && tail.last_entry == Position{};) {
    tail = {};
    for (size_t i = first; i < segments.size(); ++i) {
      read_segment(segments[i], tail, [&](const walpb::Record& record) { apply(record, tail); });
    }
  }
  return tail;
}

// What follows the last good frame, up to where the disk was never written: the file's end, or a sector of zeros.
std::string written_after(const Tail& tail) {
  std::ifstream file{tail.segment, std::ios::binary};
  file.seekg(static_cast<std::streamoff>(tail.offset));
  std::string written;
  while (written.size() <= 2 * kLargestRecord) {
    std::string sector(kSector - (tail.offset + written.size()) % kSector, '\0');
    const size_t count = file.read(sector.data(), std::ssize(sector)).gcount();
    sector.resize(count - count % sizeof(FrameHeader));
    if (sector.find_first_not_of('\0') == std::string::npos) break;
    written += sector;
  }
  written.resize(written.find_last_not_of('\0') + 1);
  return written;
}

// Whether a sound record follows the first frame's header, so that only its length can be wrong.
bool has_whole_record(const std::string& written, const Tail& tail) {
  std::string body = written.substr(std::min(written.size(), sizeof(FrameHeader)));
  // Its last bytes may be zeros.
  for (size_t zeros = 0; zeros < sizeof(FrameHeader); ++zeros, body += '\0') {
    walpb::Record record;
    if (!record.ParseFromString(body) || record.data().empty()) continue;
    if (record.crc() == extend_checksum(tail.checksum, record.data())) return true;
  }
  return false;
}

// A header that ends a sector is all that the sector has of its frame. If the length is a power of two, one bad bit
// makes that look unwritten.
bool may_have_lost_its_length(const Tail& tail) {
  const uint64_t start = tail.offset + sizeof(FrameHeader);
  std::ifstream file{tail.segment, std::ios::binary};
  if (start % kSector != 0 || file.seekg(static_cast<std::streamoff>(start)).peek() <= 0) return false;
  for (uint64_t size = 8; size <= kLargestRecord; size *= 2) {
    std::string frame(sizeof(FrameHeader) + size, '\0');
    if (!file.seekg(static_cast<std::streamoff>(tail.offset)).read(frame.data(), std::ssize(frame))) break;
    if (has_whole_record(frame, tail)) return true;
  }
  return false;
}

// etcd allocates each segment in advance, so most of it is a hole.
bool is_blank_from(const fs::path& segment, uint64_t offset) {
  const Descriptor file{::open(segment.c_str(), O_RDONLY | O_CLOEXEC)};
  // What is read ahead would no longer count as a hole.
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  std::string block(64 << 10, '\0');
  for (auto at = static_cast<off_t>(offset); (at = ::lseek(file.get(), at, SEEK_DATA)) >= 0;) {
    const ssize_t count = ::pread(file.get(), block.data(), block.size(), at);
    if (count <= 0) return count == 0;
    if (block.find_first_not_of('\0') != std::string::npos) return false;
    at += count;
  }
  return true;
}

enum class End { kWholeOrTorn, kGarbled, kCut };

// A power cut leaves a part of the bad frame unwritten, or fills sectors with garbage. So it has gone bad since if a
// whole frame follows, or if nothing does and it is all there, with no sector of its own that could be the garbage.
// Zeros that anything follows may be a write that reached the disk out of order, or one that has been wiped since.
End end_of(const Tail& tail) {
  const std::string written = written_after(tail);
  if (written.empty() && may_have_lost_its_length(tail)) return End::kGarbled;
  const bool has_gap = !is_blank_from(tail.segment, tail.offset + written.size());
  End end = has_gap || has_whole_record(written, tail) ? End::kGarbled : End::kWholeOrTorn;
  FrameHeader header{};
  for (size_t at = 0; at + sizeof header <= written.size(); at += sizeof header) {
    written.copy(reinterpret_cast<char*>(&header), sizeof header, at);
    const uint64_t size = size_in(header);
    if (size == 0 || at + sizeof header + size > written.size()) continue;
    if (at == 0) {
      const bool has_own_sector = (tail.offset + written.size()) / kSector > tail.offset / kSector + 1;
      if (sizeof header + size == written.size() && !has_own_sector) return End::kCut;
      end = End::kGarbled;
      continue;
    }
    walpb::Record record;
    const bool parses = record.ParseFromArray(&written[at + sizeof header], static_cast<int>(size));
    if (parses && (record.type() == kEntry || record.type() == kState)) return End::kCut;
  }
  return end;
}

std::string to_frame(const walpb::Record& record) {
  const std::string body = record.SerializeAsString();
  const FrameHeader header = header_for(body.size());
  const uint64_t padding = padding_after(body.size());
  return std::string{reinterpret_cast<const char*>(&header), sizeof header} + body + std::string(padding, '\0');
}

// In place of whatever follows the last good frame.
void append(const Tail& tail, RecordType type, const std::vector<std::string>& contents) {
  std::string frames;
  walpb::Record record;
  record.set_type(type);
  record.set_crc(tail.checksum);
  for (const std::string& data : contents) {
    record.set_data(data);
    record.set_crc(extend_checksum(record.crc(), data));
    frames += to_frame(record);
  }
  const auto end = static_cast<off_t>(tail.offset);
  const Descriptor file{::open(tail.segment.c_str(), O_WRONLY | O_CLOEXEC)};
  if (!file || ::ftruncate(file.get(), end) != 0 ||
      ::pwrite(file.get(), frames.data(), frames.size(), end) != std::ssize(frames) || ::fsync(file.get()) != 0) {
    throw_system_error("cannot write " + tail.segment.string());
  }
}

}  // namespace

LogSummary summarize_log(const fs::path& etcd_directory) {
  const Tail tail = read_tail(etcd_directory);
  const End end = end_of(tail);
  return {tail.position(), tail.state.commit(), end == End::kCut, end == End::kGarbled};
}

std::deque<raftpb::Entry> read_entries(const fs::path& etcd_directory) {
  std::deque<raftpb::Entry> entries;
  const auto on_record = [&](const walpb::Record& record) {
    if (raftpb::Entry entry; record.type() == kEntry && entry.ParseFromString(record.data())) {
      // A new leader may replace what was not committed.
      while (!entries.empty() && entries.back().index() >= entry.index()) entries.pop_back();
      if (!entries.empty() && entries.back().index() + 1 != entry.index()) entries.clear();
      entries.push_back(std::move(entry));
    } else if (walpb::Snapshot snapshot; record.type() == kSnapshot && snapshot.ParseFromString(record.data())) {
      // One that a leader has sent replaces the whole log.
      if (entries.empty() || snapshot.index() < entries.front().index()) return;
      const uint64_t at = snapshot.index() - entries.front().index();
      if (at >= entries.size() || entries[at].term() != snapshot.term()) entries.clear();
    }
  };
  Tail tail;
  for (const fs::path& segment : segments_of(etcd_directory)) read_segment(segment, tail, on_record);
  return entries;
}

void sync_log(const fs::path& etcd_directory) {
  for (const fs::directory_entry& segment : fs::directory_iterator{etcd_directory / "member/wal"}) {
    // etcd may have purged it since.
    const Descriptor file{::open(segment.path().c_str(), O_RDONLY | O_CLOEXEC)};
    if (file && ::fdatasync(file.get()) != 0) throw_system_error("cannot sync " + segment.path().string());
  }
}

void pad_log(const fs::path& etcd_directory, uint64_t term, uint64_t count) {
  const Tail tail = read_tail(etcd_directory);
  std::vector<std::string> entries;
  raftpb::Entry entry;
  entry.set_term(term);
  while (entries.size() < count) {
    entry.set_index(tail.position().index + 1 + entries.size());
    entries.push_back(entry.SerializeAsString());
  }
  append(tail, kEntry, entries);
}

void commit_whole_log(const fs::path& etcd_directory, uint64_t term) {
  Tail tail = read_tail(etcd_directory);
  tail.state.set_term(std::max({tail.state.term(), tail.position().term, term}));
  tail.state.set_commit(tail.position().index);
  append(tail, kState, {tail.state.SerializeAsString()});
}

}  // namespace baton::member
