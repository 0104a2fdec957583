#include "libvirt/migration/arrival_note.h"

#include <absl/strings/numbers.h>

#include "libvirt/qemu/throttle.h"

namespace gangway::libvirt {

constexpr std::string_view kNeverRan = "never ran";
// QEMU also wakes the processors of a paused guest, such as to read their registers.
constexpr Duration kMoreThanChores = 10ms;

void ArrivalNote::write_never_ran() const { replace_unsynced_file(file_, kNeverRan); }

void ArrivalNote::write_resumable(const guest::Process& qemu) const {
  const std::optional<Duration> used = processor_time(qemu);
  replace_unsynced_file(file_, used ? std::to_string(*used / 1us) : "");
}

bool ArrivalNote::never_ran() const { return read() == kNeverRan; }

guest::Vmm::Ran ArrivalNote::ran_since_resumable(const guest::Process& qemu) const {
  using enum guest::Vmm::Ran;
  if (never_ran()) return kNo;
  int64_t before = 0;
  const std::optional<Duration> used = processor_time(qemu);
  if (!used || !absl::SimpleAtoi(read(), &before)) return kUnknown;
  return *used > 1us * before + kMoreThanChores ? kYes : kNo;
}

}  // namespace gangway::libvirt
