// dirty_log_speed [GiB]: times what a pause does with the page bitmaps of a VM of that size, 2 TiB by default.
// The guest's memory is mapped and never touched, so it needs only as much real memory as the bitmaps do.
#include <fmt/core.h>

#include <optional>
#include <random>

#include "hypervisor/client/shared_dirty_log.h"
#include "hypervisor/shape.h"

namespace baton::hypervisor {
namespace {

constexpr size_t kRepeats = 9;
constexpr Bytes kChunk = 1_MiB;

template <typename Work>
Duration time_of(Work work) {
  const Time began = Time::clock::now();
  work();
  return Time::clock::now() - began;
}

template <typename Prepare, typename Work>
double median_ms(Prepare prepare, Work work) {
  std::vector<Duration> times;
  while (times.size() < kRepeats) {
    prepare();
    times.push_back(time_of(work));
  }
  std::ranges::sort(times);
  return to_seconds(times[kRepeats / 2]) * 1000;
}

void take_round(DirtyLog& log) {
  for (peer::Chunk chunk; !log.round_left().none(); chunk.Clear()) log.take(kChunk, chunk);
}

void measure(Bytes size) {
  vm::Sharing sharing;
  sharing.set_pages(size.count() / kPage.count());
  const auto layout = std::make_shared<SharedLayout>(sharing);
  layout->populated().set({0, sharing.pages()});
  std::optional<SharedDirtyLog> log;
  const Duration setup = time_of([&] { log.emplace(layout); });
  fmt::print("{}: the first round takes {} to begin\n", to_string(size), to_string(setup));
  take_round(*log);
  layout->dirty().set({0, sharing.pages()});
  fmt::print("a round of every page takes {} to begin\n", to_string(time_of([&] { log->begin_round(); })));
  layout->dirty().set({0, sharing.pages()});
  peer::Chunk first;
  fmt::print("its first chunk takes {} to find, if all are written again\n",
             to_string(time_of([&] { log->take(kChunk, first); })));
  take_round(*log);
  log->begin_round();
  take_round(*log);

  std::mt19937_64 random(size.count());
  fmt::print("dirty pages   source lists them, ms   destination finds them, ms\n");
  for (const uint64_t pages : {0, 100, 10'000, 100'000}) {
    const auto scatter = [&](const SharedBitmap& bitmap) {
      for (uint64_t count = 0; count < pages; ++count) bitmap.set({random() % sharing.pages(), 1});
    };
    const double source = median_ms([&] { scatter(layout->dirty()); },
                                    [&] {
                                      log->begin_round();
                                      take_round(*log);
                                    });
    const double destination =
        median_ms([&] { scatter(layout->landed()); }, [&] { layout->landed().drain([](size_t, uint64_t) {}); });
    fmt::print("{:11} {:23.3f} {:28.3f}\n", pages, source, destination);
  }
}

}  // namespace
}  // namespace baton::hypervisor

int main(int argc, char** argv) {
  using baton::operator""_GiB;
  baton::hypervisor::measure(1_GiB * (argc > 1 ? std::stoull(argv[1]) : 2048));
}
