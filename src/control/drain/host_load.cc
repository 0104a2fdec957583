#include "control/drain/host_load.h"

namespace gangway::control {
namespace {

// What a move costs even if its guest has no pages.
struct FixedCost {
  double source_core_seconds, destination_core_seconds;  // with those of libvirt and QEMU
  double seconds;                                        // on idle hosts
};
constexpr FixedCost kDomain{
    .source_core_seconds = 0.4, .destination_core_seconds = 0.7, .seconds = 1.0};
constexpr FixedCost kEmulated{
    .source_core_seconds = 0.01, .destination_core_seconds = 0.02, .seconds = 0.1};

constexpr double kWorkPerCoreSecond = 120e6;
constexpr double kUsableShare = 0.72;  // of the cores: admission leaves the rest to pauses
// However busy the guests are, systemd gives the services half of the cores. They use most of that.
constexpr double kContendedShare = 0.4;
constexpr double kMovesPerHost = 8;  // as rack::Admission allows

}  // namespace

void HostLoad::add(const Move& move) {
  const FixedCost& fixed = move.is_domain ? kDomain : kEmulated;
  const double fixed_left = move.is_open ? 0.5 : 1;
  const double pages_left = move.is_open ? move.share_left : 1;
  const double page_core_seconds = pages_left * move.work / kWorkPerCoreSecond;

  double page_seconds = pages_left * move.uplink_seconds;
  for (const auto& [host, free_cores, core_seconds] :
       {std::tuple(move.source, move.free_source_cores, fixed.source_core_seconds),
        std::tuple(move.destination, move.free_destination_cores,
                   fixed.destination_core_seconds)}) {
    if (host == nullptr) continue;
    extend(hosts_[host], fixed_left * fixed.seconds / kMovesPerHost);
    if (host->cores() == 0) continue;
    const double all = host->cores();
    const double cores =
        std::clamp(free_cores.value_or(all), kContendedShare * all, kUsableShare * all) / move.cost;
    extend(processors_[host->processors()],
           (fixed_left * core_seconds + page_core_seconds) / cores);
    core_seconds_ = std::max(core_seconds_, processors_[host->processors()]);
    page_seconds = std::max(page_seconds, page_core_seconds / cores);
  }

  const double alone = fixed_left * fixed.seconds + page_seconds;
  seconds_ = std::max(seconds_, alone);
  if (move.group != nullptr && move.group->max_moving() > 0)
    extend(groups_[move.group], alone / move.group->max_moving());
}

}  // namespace gangway::control
