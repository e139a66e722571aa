// Whatever a source sends, a device stays within its state and keeps a true digest of it.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "simulation/vm/device/stream_reader.h"
#include "tests/fuzz/small_vm.h"

namespace baton::sim::fuzzing {
namespace {

// A fuzzer cannot guess checksums, so most headers are given the right one.
std::vector<std::byte> make_stream(FuzzedDataProvider& data, const DeviceShape& shape) {
  std::vector<std::byte> stream;
  for (int records = data.ConsumeIntegralInRange(0, 24); records > 0; --records) {
    RecordHeader header{.kind = static_cast<RecordHeader::Kind>(data.ConsumeIntegralInRange(0, 4)),
                        .part = static_cast<Part>(data.ConsumeIntegralInRange(0, 3)),
                        .count = data.ConsumeIntegralInRange<uint16_t>(0, 6),
                        .value = static_cast<uint64_t>(data.ConsumeIntegral<int8_t>())};
    header.checksum = header.checksum_at(stream.size()) + data.ConsumeBool();
    const auto head = std::as_bytes(std::span(&header, 1));
    stream.insert(stream.end(), head.begin(), head.end());
    if (header.kind == RecordHeader::Kind::kBlocks) {
      const auto filler = std::byte{data.ConsumeIntegral<uint8_t>()};
      stream.insert(stream.end(), header.count * shape.parts[kBulk].block_size, filler);
    }
  }
  return stream;
}

void load(FuzzedDataProvider& data) {
  static const DeviceShape kShape = device_shapes(small_vm())[0];
  const std::vector<std::byte> stream = make_stream(data, kShape);
  const DeviceState state(kShape, Keeping::kBytes);
  std::vector<std::byte> ring(1000);
  StreamReader reader(state, Window(ring), {}, [](uint64_t) {});

  for (uint64_t landed = 0; landed < stream.size() && !reader.garbled();) {
    const uint64_t length = std::min(ring.size() - data.ConsumeIntegralInRange(0, 999), stream.size() - landed);
    Window(ring).write(landed, std::span(stream).subspan(landed, length));
    landed += length;
    reader.read(landed, [] { return Time{}; });
    BATON_CHECK(reader.progress().loaded() <= reader.progress().taken());
    BATON_CHECK(reader.garbled() || reader.progress().taken() == landed);
  }
  for (const Part part : kParts) BATON_CHECK(state.region(part).audit() == state.region(part).digest());
}

}  // namespace
}  // namespace baton::sim::fuzzing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  FuzzedDataProvider data(bytes, size);
  baton::sim::fuzzing::load(data);
  return 0;
}
