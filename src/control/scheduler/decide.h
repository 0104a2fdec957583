// The scheduler's decisions: which moves start now, to which hosts, and which of them the uplinks
// favour. decide() is a pure function of what the coordinator knows at this moment. It goes by the
// speeds that moves show. journal/scheduler.md has the measurements.
//
// - An uplink runs enough moves to keep some of them waiting. More would only make each last
//   longer, while its guest goes on writing. A move that is slow, or about to end, counts for less.
// - The next move comes from the source with most work left, and so does the next grant. So the
//   sources finish together, and a slow one is busy from the start.
// - A move that would otherwise end last is *critical*, and starts even if the uplink is full,
//   unless its source has several others.
// - A move goes to its planned host, unless that host is behind its neighbours.
// - A guest of a higher rank starts first, and has its uplinks to itself while it can fill them.
// - A host runs fewer domains' moves while it is short of cores, since libvirtd and QEMU have no
//   priority in a pause.
// - A domain's last try comes after its source's other guests, and once its racks are half idle.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

namespace gangway::control {

// What a move has lately achieved with its cold pages.
struct Pace {
  double bytes_per_second = 0;  // on the wire
  double share_per_second = 0;  // of its pages
  double waiting = 0;           // the share of the time in which it waited for an uplink
};

// How short of cores a host is.
enum class Strain {
  kNone,
  kBusy,     // it has no idle cores
  kCrowded,  // and pauses have grown long there
  kStarved,  // pauses are late there, or would be
};

// Racks, hosts and guests are numbered by their places here. Work is in bytes, as in
// placement::Content::host_work().
struct Situation {
  struct Host {
    int rack = 0;
    uint64_t processors = 0;  // equal for hosts that share their cores, as containers may
    uint32_t cores = 0;       // 0 if that is not known
    Strain strain = Strain::kNone;
    int64_t spare_memory = 0;  // beyond all that is planned for it; 0 if it takes no guests
    bool is_silent = false;    // it, or its rack
    bool is_slow = false;      // by its rack's verdict
    bool is_failing = false;   // see FailingHosts
  };
  enum class Phase {
    kWaiting,
    kSending,     // it is ordered or open, and has cold pages left
    kConverging,  // its rounds and its pause
    kEnding,      // it is handed over or aborted, and its source is still at work on it
    kSilent,      // it waits for a host that does not answer
  };
  struct Guest {
    int drain = 0;
    int source = 0;
    int destination = 0;  // by the plan, while it waits
    Phase phase = Phase::kWaiting;
    bool is_domain = false;
    uint64_t memory = 0;
    double work = 0;
    double share_left = 1;
    double bytes_left = 0;              // to cross the core
    double write_bytes_per_second = 0;  // that its rounds put on the core
    double host_seconds = 0;            // as in placement::Placement::Move
    bool is_bound = false;              // it can go to no other host
    bool has_pages_there = false;       // from a staging, or from an earlier attempt
    bool wants_quiet_hosts = false;     // it shares its cores with no other domain's move
    bool is_last_try = false;           // one more late pause would leave it behind
    int64_t rank = 0;                   // as ClusterView::rank()
    double seconds_waiting = 0;         // since a plan has placed it
    bool keeps_failing = false;         // its attempts do
    // Of its move.
    double seconds_open = 0;
    bool awaits_destination = false;
    int hosts_left = 0;        // by redirects
    std::optional<Pace> pace;  // none until it has sent for a moment
  };

  std::vector<double> caps;  // by rack, in bytes a second
  std::vector<Host> hosts;
  std::vector<Guest> guests;  // each drain's waiting ones are in the order of its plan
};

struct Decision {
  struct Sending {
    int guest = 0;
    int host = 0;
    bool operator==(const Sending&) const = default;
  };
  std::vector<Sending> diversions;  // away from slow or failing hosts, whether waiting or open
  std::vector<Sending> starts;      // the most pressing first
  std::vector<float> priorities;    // on the uplinks, by guest: from 0 to 1
};

// What the Situation does not show, such as groups, disks and the hosts' answers. These are asked
// only about what would otherwise be decided.
struct Permissions {
  std::function<bool(int guest, int host)> may_start, may_divert;
  // For a host to which it may not start: whether that is only for want of an answer that is due.
  std::function<bool(int guest, int host)> is_being_asked;
};

Decision decide(const Situation& situation, const Permissions& permissions);

// How many moves share an uplink of so many bytes a second, if all are long and none is slow.
int moves_for_cap(double cap);

}  // namespace gangway::control
