// Makes up for the writes that QEMU's emulator misses, when a guest's memory goes within QEMU's stream.
//
// The emulator may stop watching a page that is being written just as its log is read (suspect_pages.h). Such a page
// was in that reading, so QEMU sends it a second time at least. This follows the stream and keeps the hash of each page
// that it has carried more than once. At the end of the memory's last section it adds those that no longer match.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "hypervisor/ipc/memory_file.h"
#include "qemu/pages/frame_reader.h"

namespace baton::qemu {

class MissedWrites {
 public:
  // `block` is QEMU's name for that memory.
  MissedWrites(std::shared_ptr<const hypervisor::MemoryFile> memory, std::string block);

  // These take the stream in order: first what has gone to the agent as it is, and then what QEMU writes once the guest
  // has stopped, which goes to `out`. Both throw GarbledFrame, and the second std::system_error.
  void follow(std::span<const std::byte> bytes);
  void pass_on(std::span<const std::byte> bytes, ByteQueue& out);

  // What that adds to a pause.
  Duration time_to_compare() const;

 private:
  enum class Place { kHeader, kBetweenSections, kMemory, kLastOfMemory, kPastMemory };
  class Cursor;

  void parse(ByteQueue* out);
  bool parse_section_header(Cursor& cursor);
  bool parse_record(Cursor& cursor, ByteQueue* out);
  void on_page(uint64_t page, const std::byte* bytes);
  void add_changed_pages(ByteQueue& out) const;

  const std::shared_ptr<const hypervisor::MemoryFile> memory_;
  const std::string block_;
  // The start of a record, of which so many bytes have gone to the agent already.
  ByteQueue unparsed_;
  size_t gone_ = 0;
  Place place_ = Place::kHeader;
  bool is_in_block_ = false;
  std::vector<bool> was_sent_;
  // By page.
  std::map<uint64_t, uint64_t> hashes_;
};

}  // namespace baton::qemu
