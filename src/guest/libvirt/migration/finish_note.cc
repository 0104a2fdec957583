#include "guest/libvirt/migration/finish_note.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "guest/libvirt/migration/throttle.h"

namespace gangway::guest::libvirt {
namespace {

constexpr std::string_view kUnfinished = "unfinished";
// QEMU also wakes the processors of a paused guest, such as to read their registers.
constexpr Duration kMoreThanChores = 10ms;

}  // namespace

void FinishNote::write_unfinished() const { write(kUnfinished); }

void FinishNote::write_finished(const Process& qemu) const {
  if (const auto used = processor_time(qemu)) write(std::to_string(*used / 1us));
}

void FinishNote::remove() const {
  const Path file = Path(kBesideLibvirt) / name_;
  if (std::filesystem::exists(file) && read_file(file).starts_with(instance_))
    std::filesystem::remove(file);
}

bool FinishNote::is_unfinished() const { return read() == kUnfinished; }

bool FinishNote::has_run_since_finish(const Process& qemu) const {
  int64_t at_finish = 0;
  return absl::SimpleAtoi(read(), &at_finish) &&
         processor_time(qemu).value_or(0s) > 1us * at_finish + kMoreThanChores;
}

void FinishNote::write(std::string_view what) const try {
  replace_unsynced_file(make_path_beside_libvirt(name_), fmt::format("{} {}", instance_, what));
} catch (const std::runtime_error& error) {
  spdlog::warn("writing {}: {}", name_, error.what());
}

std::string FinishNote::read() const {
  std::string instance, what;
  std::ifstream(Path(kBesideLibvirt) / name_) >> instance >> what;
  return instance == instance_ ? what : "";
}

}  // namespace gangway::guest::libvirt
