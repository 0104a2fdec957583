#pragma once

#include <map>
#include <memory>

#include "base/units.h"
#include "proto/ledger.pb.h"

namespace gangway::control {

// Limits the domains' moves of each host, for all drains together. libvirtd and QEMU have no
// priority in a pause, so more moves than the cores can carry only make pauses late. Hosts that
// share their cores, as containers may, have a common limit too.
//
// A limit begins by the number of cores. It then follows the pauses and the core wait
// (base/core_wait.h). It has no I/O. journal/overload.md has the measurements.
class Overload {
 public:
  using Ends = std::array<const proto::HostRecord*, 2>;  // of a move; null if unknown
  using Slot = std::shared_ptr<void>;                    // it must not outlive this object

  // A move that is to be `alone` shares its cores with no other.
  bool has_room(Ends ends, bool alone, Time now);
  bool has_room_for_redirect(const proto::HostRecord& to, Time now);
  Slot take(Ends ends, bool alone);

  // `share` is of the pause's limit, and is 1 if it was cut short.
  void note_pause(Ends ends, double share, Time ordered, Time now);
  // To be called a few times a second for each host that has moves. The wait is 0 unless the host
  // is short of cores.
  void note_core_wait(const proto::HostRecord& host, Duration wait, Duration max_pause, Time now);

 private:
  // It counts the ends of moves.
  struct Limit {
    std::string name;
    double cores = 0;
    double least = 1, first = 0, most = 0;
    double allowed = 0;
    int used = 0;
    int alone = 0;
    Time cut_at{}, changed_at{}, short_until{}, grows_from{};
    std::optional<Time> starved_at;  // only a host's own limit has it

    bool has_room(bool is_alone, Time now) const;
    void cut(double factor, double least_per_core, Time now);
  };

  std::vector<Limit*> limits_of(Ends ends);

  std::map<std::pair<uint64_t, std::string>, Limit> limits_;  // by processors, and by host or ""
};

}  // namespace gangway::control
