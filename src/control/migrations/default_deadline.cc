// Sets and extends default deadlines. journal/default-deadline.md has the rules that were turned down.
#include "control/migrations/default_deadline.h"

#include "control/requests/validation.h"

namespace baton::control {
namespace {

// For a host whose link is not declared: 10 Gbit/s.
constexpr Rate kUsualLink{10e9 / 8};
// A path that is slower than this is taken to be broken.
constexpr Rate kSlowestPath = Rate::of(1_MiB, 1s);
// Later rounds take up to twice the first, and a livelock must be told from them by half the deadline.
constexpr int kFirstCopies = 3;
// Attempts that fail again and again get no more time once they have sent this many copies together.
constexpr uint64_t kMostCopiesInAll = 3;
// A source reports its progress twice in this long.
constexpr Duration kLookEvery = 1s;

// One copy more than the least, so that a copy at that rate needs no extension.
Duration deadline_at(Rate rate, const Vm& vm) {
  const Duration time = std::chrono::ceil<std::chrono::seconds>((kFirstCopies + 1) * rate.time_for(vm.size));
  return std::clamp(time, kShortestDefaultDeadline, kLongestDeadline);
}

// Zero pages are never sent, so only the source can tell. The bytes stand in for the word of one of another make.
bool first_copy_is_over(const v1::Progress& progress) {
  return (progress.has_first_copy_for_ms() && progress.first_copy_for_ms() == 0) ||
         progress.tally().sent_bytes() >= progress.total_bytes();
}

// As an age of the migration.
Duration first_copy_began(const v1::Progress& progress) {
  if (!progress.has_first_copy_for_ms()) return {};
  const uint64_t began_ms = progress.at_ms() - std::min(progress.first_copy_for_ms(), progress.at_ms());
  return from_ms(std::min(began_ms, to_ms(kLongestDeadline)));
}

}  // namespace

Duration longest_default_deadline(const Vm& vm) {
  return deadline_at(kSlowestPath, vm);
}

Duration first_deadline(const v1::Settings& settings, const Vm& vm, const Fleet& fleet) {
  if (settings.has_deadline_ms()) return from_ms(settings.deadline_ms());
  const Rate link = fleet.link_capacity(*vm.owner);
  return deadline_at(link.known() ? link : kUsualLink, vm);
}

void set_default_deadline(cluster::MigrationRecord& migration, const Vm& vm, const Fleet& fleet) {
  v1::Settings& settings = *migration.mutable_migration()->mutable_settings();
  if (settings.has_deadline_ms()) return;
  settings.set_deadline_ms(to_ms(first_deadline(settings, vm, fleet)));
  migration.set_sent_at_default_deadline(0);
}

std::optional<Duration> extend_default_deadline(cluster::MigrationRecord& migration, const Vm& vm,
                                                const v1::Progress& progress, Duration age) {
  if (!migration.has_sent_at_default_deadline()) return std::nullopt;
  v1::Settings& settings = *migration.mutable_migration()->mutable_settings();
  const Duration deadline = from_ms(settings.deadline_ms());
  const Duration longest = longest_default_deadline(vm);
  if (deadline >= longest) return std::nullopt;
  if (age < deadline / kFirstCopies) return deadline / kFirstCopies - age;
  if (progress.attempt() != vm.record.attempt().number()) return kLookEvery;
  const uint64_t sent = migration.earlier().sent_bytes() + progress.tally().sent_bytes();
  if (sent <= migration.sent_at_default_deadline() || progress.total_bytes() == 0) return kLookEvery;
  if (first_copy_is_over(progress) || sent / kMostCopiesInAll >= progress.total_bytes()) return std::nullopt;
  const Duration began = first_copy_began(progress);
  if (const Duration due = began + (deadline - began) / kFirstCopies; age < due) return due - age;

  const Duration longer = std::chrono::ceil<std::chrono::seconds>(2 * kFirstCopies * age);
  settings.set_deadline_ms(to_ms(std::min(longer, longest)));
  migration.set_sent_at_default_deadline(sent);
  // Only for a source of another make, whose ending will not say whether it had heard of this.
  migration.set_loosened_in(migration.attempt());
  return age;
}

}  // namespace baton::control
