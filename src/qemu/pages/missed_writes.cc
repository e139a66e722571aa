// The formats are those of migration/savevm.c and migration/ram.c in QEMU. Only memory has sections before the
// switchover.
#include "qemu/pages/missed_writes.h"

#include <endian.h>

#include <array>

#include "base/system_error.h"
#include "hypervisor/shape.h"
#include "qemu/pages/page_hashes.h"

namespace baton::qemu {
namespace {

constexpr uint64_t kPage = hypervisor::kPage.count();
// To read and hash one.
constexpr Duration kTimeForAPage = 2us;

// Each section begins with one of these.
constexpr uint64_t kStart = 0x01;
constexpr uint64_t kPart = 0x02;
constexpr uint64_t kEnd = 0x03;
constexpr uint64_t kConfiguration = 0x07;
constexpr uint64_t kCommand = 0x08;
constexpr uint64_t kFooter = 0x7e;

// Each record of memory begins with an offset that has these in its low bits.
constexpr uint64_t kZeros = 0x02;
constexpr uint64_t kListOfBlocks = 0x04;
constexpr uint64_t kContents = 0x08;
constexpr uint64_t kEndOfSection = 0x10;
constexpr uint64_t kSameBlock = 0x20;

}  // namespace

// Past the end of its bytes it gives nothing, and is no longer whole.
class MissedWrites::Cursor {
 public:
  explicit Cursor(std::span<const std::byte> bytes) : bytes_(bytes) {}

  std::span<const std::byte> take(size_t count) {
    offset_ += count;
    return is_whole() ? bytes_.subspan(offset_ - count, count) : std::span<const std::byte>();
  }
  uint64_t number(size_t size) {
    uint64_t value = 0;
    for (const std::byte byte : take(size)) value = value << 8 | std::to_integer<uint64_t>(byte);
    return value;
  }
  std::string_view name() {
    const std::span<const std::byte> letters = take(number(1));
    return {reinterpret_cast<const char*>(letters.data()), letters.size()};
  }

  bool is_whole() const { return offset_ <= bytes_.size(); }
  size_t offset() const { return offset_; }

 private:
  const std::span<const std::byte> bytes_;
  size_t offset_ = 0;
};

MissedWrites::MissedWrites(std::shared_ptr<const hypervisor::MemoryFile> memory, std::string block)
    : memory_(std::move(memory)), block_(std::move(block)), was_sent_(memory_->size().count() / kPage) {}

void MissedWrites::follow(std::span<const std::byte> bytes) {
  unparsed_.add(bytes);
  gone_ += bytes.size();
  parse(nullptr);
}

void MissedWrites::pass_on(std::span<const std::byte> bytes, ByteQueue& out) {
  unparsed_.add(bytes);
  parse(&out);
}

Duration MissedWrites::time_to_compare() const {
  return kTimeForAPage * static_cast<int64_t>(hashes_.size());
}

void MissedWrites::parse(ByteQueue* out) {
  while (unparsed_.size() > 0) {
    Cursor cursor(unparsed_.bytes());
    if (place_ == Place::kPastMemory) {
      cursor.take(unparsed_.size());
    } else if (place_ <= Place::kBetweenSections ? !parse_section_header(cursor) : !parse_record(cursor, out)) {
      return;
    }
    const size_t gone = std::min(gone_, cursor.offset());
    if (out) out->add(unparsed_.bytes().subspan(gone, cursor.offset() - gone));
    gone_ -= gone;
    unparsed_.drop(cursor.offset());
  }
}

// Each of these two returns false, and changes nothing, unless all of it has come.
bool MissedWrites::parse_section_header(Cursor& cursor) {
  // A magic number and a version.
  if (place_ == Place::kHeader) cursor.take(8);
  const uint64_t kind = cursor.number(1);
  bool is_known = true;
  if (kind == kConfiguration) {
    cursor.take(cursor.number(4));
  } else if (kind == kCommand) {
    cursor.take(2);
    cursor.take(cursor.number(2));
  } else if (kind == kStart) {
    cursor.take(4);
    is_known = cursor.name() == "ram";
    cursor.take(8);
  } else {
    is_known = kind == kPart || kind == kEnd || kind == kFooter;
    cursor.take(4);
  }
  if (!cursor.is_whole()) return false;
  if (!is_known) throw GarbledFrame("a section is of an unknown kind");
  place_ = kind == kEnd ? Place::kLastOfMemory : kind <= kPart ? Place::kMemory : Place::kBetweenSections;
  return true;
}

bool MissedWrites::parse_record(Cursor& cursor, ByteQueue* out) {
  const uint64_t word = cursor.number(8);
  if (!cursor.is_whole()) return false;
  const uint64_t kind = (word % kPage) & ~kSameBlock;
  if (kind == kEndOfSection) {
    const bool is_last = place_ == Place::kLastOfMemory;
    if (is_last && (!out || gone_ > 0)) throw GarbledFrame("the memory has ended before the guest was stopped");
    if (is_last) add_changed_pages(*out);
    place_ = is_last ? Place::kPastMemory : Place::kBetweenSections;
    return true;
  }
  if (kind == kListOfBlocks) {
    for (uint64_t listed = 0; listed < word - kind && cursor.is_whole(); listed += cursor.number(8)) cursor.name();
    return cursor.is_whole();
  }
  if (kind != kZeros && kind != kContents) throw GarbledFrame("a record of memory is of an unknown kind");
  const bool is_in_block = (word & kSameBlock) != 0 ? is_in_block_ : cursor.name() == block_;
  const std::span<const std::byte> contents = cursor.take(kind == kZeros ? 1 : kPage);
  if (!cursor.is_whole()) return false;
  is_in_block_ = is_in_block;
  if (is_in_block) on_page(word / kPage, kind == kZeros ? nullptr : contents.data());
  return true;
}

void MissedWrites::on_page(uint64_t page, const std::byte* bytes) {
  if (page >= was_sent_.size()) throw GarbledFrame("a record is of a page that the guest does not have");
  if (place_ == Place::kLastOfMemory) {
    hashes_.erase(page);
  } else if (was_sent_[page]) {
    hashes_[page] = bytes ? hash_of_page(page, bytes) : 0;
  }
  was_sent_[page] = true;
}

// They are read from the file, since the mapping would allocate those that the guest has freed.
void MissedWrites::add_changed_pages(ByteQueue& out) const {
  for (const auto& [page, sent] : hashes_) {
    std::array<std::byte, kPage> bytes;
    if (::pread(memory_->fd(), bytes.data(), kPage, static_cast<off_t>(page * kPage)) != kPage)
      throw_system_error("cannot read the guest's memory");
    const uint64_t hash = hash_of_page(page, bytes.data());
    if (hash == sent) continue;
    const uint64_t word = htobe64(page * kPage | (hash == 0 ? kZeros : kContents));
    const std::string name = static_cast<char>(block_.size()) + block_;
    out.add(std::as_bytes(std::span(&word, 1)));
    out.add(std::as_bytes(std::span(name)));
    out.add(std::span(bytes).first(hash == 0 ? 1 : kPage));
  }
}

}  // namespace baton::qemu
