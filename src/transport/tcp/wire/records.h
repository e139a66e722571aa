// TLS 1.3's records, from the end of OpenSSL's handshake, at the point where kernel TLS would take them over.
//
// SSL_write and SSL_read copy each byte twice more at each end. These encrypt straight from a VM's memory into the
// socket's buffer, and decrypt within that buffer. Any TLS library can be the peer (journal/tls-records.md).
#pragma once

#include <optional>

#include "transport/tcp/wire/record_keys.h"

namespace baton::transport {

class Records {
 public:
  static constexpr size_t kLargestContent = 16384;
  // The most that seal() adds to the content: its header, type and tag, and a KeyUpdate before it.
  static constexpr size_t kOverhead = 64;
  // RFC 8446 allows a key of AES-GCM 2^24.5 full records, or 360 GiB. A channel can carry more of one large guest.
  static constexpr uint64_t kRecordsAKey = uint64_t{1} << 24;

  struct Opened {
    // Of the whole record.
    size_t size = 0;
    // Within it. Empty if it was only for TLS itself.
    std::span<const std::byte> content;
  };

  // The secrets are the first for application data, and no record has used either.
  Records(const RecordKeys::Secret& ours, const RecordKeys::Secret& theirs, uint64_t records_a_key = kRecordsAKey)
      : out_(RecordKeys::Use::kSealing, ours), in_(RecordKeys::Use::kOpening, theirs), records_a_key_(records_a_key) {}

  // Makes one record of the pieces, and returns how much of `into` that took.
  size_t seal(Pieces pieces, std::span<std::byte> into);
  // Decrypts the first record in place, if all of it is there. Throws ConnectionError, and must not be called again.
  std::optional<Opened> open(std::span<std::byte> bytes);

 private:
  size_t seal(std::byte type, Pieces pieces, std::span<std::byte> into);
  void on_handshake_message(std::span<const std::byte> message);

  RecordKeys out_;
  RecordKeys in_;
  const uint64_t records_a_key_;
  bool owes_key_update_ = false;
  // In a row.
  int records_without_content_ = 0;
};

}  // namespace baton::transport
