#include "control/plan/host_load.h"

namespace gangway::control {
namespace {

// What a move costs. Core seconds include those of libvirt and QEMU.
struct Cost {
  double source_core_seconds, destination_core_seconds;  // even if its guest has no pages
  double seconds;                                        // likewise, on idle hosts
  double per_work, per_nonzero_byte;                     // in core seconds, at each end
};
// All of a domain's memory is hashed, written and read again at both ends, whether or not it
// crosses. That is most of its cost.
constexpr Cost kDomain{.source_core_seconds = 0.4,
                       .destination_core_seconds = 0.7,
                       .seconds = 1.0,
                       .per_work = 2.7e-9,
                       .per_nonzero_byte = 2.2e-9};
constexpr Cost kEmulated{.source_core_seconds = 0.01,
                         .destination_core_seconds = 0.02,
                         .seconds = 0.1,
                         .per_work = 1 / 120e6,
                         .per_nonzero_byte = 0};

constexpr double kCoreSecondsPerStagedByte = 4e-9;  // to read, decrypt and decompress it
constexpr double kUsableShare = 0.72;  // of the cores: the scheduler leaves the rest to pauses
// However busy the guests are, systemd gives the services half of the cores. They use most of that.
constexpr double kContendedShare = 0.4;
constexpr double kMovesPerHost = 8;  // as the scheduler allows, at least

}  // namespace

void HostLoad::add(const Move& move) {
  const Cost& usual = move.is_domain ? kDomain : kEmulated;
  const double fixed_left = move.is_open ? 0.5 : 1;
  const double pages_left = move.is_open ? move.share_left : 1;
  const double at_each_end =
      pages_left * (move.work * usual.per_work + move.nonzero_bytes * usual.per_nonzero_byte);
  const double for_staged = pages_left * move.staged_bytes * kCoreSecondsPerStagedByte;

  double page_seconds = pages_left * move.uplink_seconds;
  for (const auto& [host, free_cores, core_seconds, page_core_seconds] :
       {std::tuple(move.source, move.free_source_cores, usual.source_core_seconds, at_each_end),
        std::tuple(move.destination, move.free_destination_cores, usual.destination_core_seconds,
                   at_each_end + for_staged)}) {
    if (host == nullptr) continue;
    extend(hosts_[host], fixed_left * usual.seconds / kMovesPerHost);
    if (host->cores() == 0) continue;
    const double all = host->cores();
    const double cores =
        std::clamp(free_cores.value_or(all), kContendedShare * all, kUsableShare * all) / move.cost;
    extend(processors_[host->processors()],
           (fixed_left * core_seconds + page_core_seconds) / cores);
    core_seconds_ = std::max(core_seconds_, processors_[host->processors()]);
    page_seconds = std::max(page_seconds, page_core_seconds / cores);
  }

  const double alone = fixed_left * usual.seconds + page_seconds;
  seconds_ = std::max(seconds_, alone);
  if (move.group != nullptr && move.group->max_moving() > 0)
    extend(groups_[move.group], alone / move.group->max_moving());
}

}  // namespace gangway::control
