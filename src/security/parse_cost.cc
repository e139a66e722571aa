// Walks a message's bytes beside its schema, and adds up the objects that each field would need.
#include "security/parse_cost.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message.h>
#include <google/protobuf/wire_format_lite.h>

#include <unordered_map>

namespace baton::security {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// A pointer in a list, and the allocator's own header.
constexpr size_t kAllocation = 24;
constexpr size_t kNumber = 8;
constexpr size_t kUnknownField = 16;

size_t size_of(const Descriptor& type) {
  thread_local std::unordered_map<const Descriptor*, size_t> sizes;
  size_t& size = sizes[&type];
  if (size == 0) size = google::protobuf::MessageFactory::generated_factory()->GetPrototype(&type)->SpaceUsedLong();
  return size;
}

// For any field but a message. `length` is what it takes on the wire after its tag.
size_t cost_of(const FieldDescriptor* field, WireFormatLite::WireType wire_type, size_t length) {
  // A group is never known, and may hold nothing but empty groups.
  if (wire_type == WireFormatLite::WIRETYPE_START_GROUP) return (length + 1) * 2 * kAllocation;
  if (wire_type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) return kUnknownField;
  if (field != nullptr && field->is_packable()) return length * kNumber;
  return kUnknownField + kAllocation + sizeof(std::string) + length;
}

// False if it has stopped early, because the bytes are garbled or `cost` has passed `most`.
bool add_cost(CodedInputStream& input, const Descriptor& type, size_t most, size_t& cost) {
  while (const uint32_t tag = input.ReadTag()) {
    const FieldDescriptor* field = type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    bool whole = false;
    if (field != nullptr && field->message_type() != nullptr &&
        wire_type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      cost += kAllocation + size_of(*field->message_type());
      int length = 0;
      // The parser lets a message run past the end of the one that holds it, and objects only afterwards.
      if (!input.ReadVarintSizeAsInt(&length) || length > input.BytesUntilLimit()) return false;
      const auto [outer, depth_left] = input.IncrementRecursionDepthAndPushLimit(length);
      whole = depth_left >= 0 && add_cost(input, *field->message_type(), most, cost) &&
              input.DecrementRecursionDepthAndPopLimit(outer);
    } else {
      const int start = input.CurrentPosition();
      whole = WireFormatLite::SkipField(&input, tag);
      cost += cost_of(field, wire_type, static_cast<size_t>(input.CurrentPosition() - start));
    }
    if (!whole || cost > most) return false;
  }
  return true;
}

}  // namespace

bool parses_within(std::string_view bytes, const Descriptor& type, Bytes most) {
  CodedInputStream input{reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size())};
  size_t cost = 0;
  input.PushLimit(static_cast<int>(bytes.size()));
  // The parser may get further through garbled bytes than this walk does.
  return add_cost(input, type, most.count(), cost) && input.ConsumedEntireMessage();
}

}  // namespace baton::security
