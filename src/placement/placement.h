// Decides where each leaving guest goes, and in what order. It has no I/O and no clock, so the same
// problem always gets the same answer. journal/placement.md has the reasoning and the measurements.
//
//   place.cc     keeps guests from the hosts that have failed them, and takes the next steps
//   staged.cc    keeps guests where their pages have been staged
//   preference.cc  tries the racks that save all bytes first
//   search.cc    chooses racks, for the shortest drain and then the fewest bytes on the core
//   spread.cc    chooses hosts within each rack
//   headroom.cc  relieves hosts that would be nearly full, or short of cores
//   ranks.cc     lets higher ranks displace lower ones if room is short
//   soft_groups.cc  gathers or scatters the guests that prefer that
//   schedule.cc  orders the moves, and estimates what each will send
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/page_pools.h"
#include "proto/ledger.pb.h"

namespace gangway::placement {

constexpr int kNowhere = -1;  // in place of an index
constexpr int kNoGroup = -1;
constexpr double kAmpleSpeed = 1e12;  // of a host that has not said how fast it is

// Stands for one page's content. A page is sampled in every guest that holds it, or in none.
using Sample = uint32_t;

// What is known of a guest's memory.
struct Content {
  std::vector<Sample> samples;
  double bytes_per_sample = 0;  // of memory
  double unsampled_bytes = 0;   // in no other guest, beyond what the samples show; may be negative
  double nonzero_bytes = 0;
  double compressed_share = 1;
  double similarity_saving = 0;  // a share of the compressed bytes, on the core only
  double dirty_bytes_per_second = 0;
  double hot_bytes = 0;  // how much of its memory it keeps changing

  double compressed_bytes() const {
    return (samples.size() * bytes_per_sample + unsampled_bytes) * compressed_share;
  }
  // What its move adds to a vault. Pages that it writes meanwhile are stored again.
  double disk_bytes() const {
    constexpr double kMoveSeconds = 60;
    const double rewritten = dirty_bytes_per_second * kMoveSeconds * compressed_share;
    return compressed_bytes() + std::min(rewritten, compressed_bytes());
  }
  // The work of a host that sends, receives or stores so many of this guest's bytes, in bytes. A
  // page that need not travel still has to be hashed, looked up and written.
  double host_work(double bytes) const {
    constexpr double kWorkPerMemoryByte = 0.15;
    return bytes + kWorkPerMemoryByte * nonzero_bytes;
  }
  // What its writes put on the uplink during its last rounds, at most.
  double write_bytes_per_second() const { return dirty_bytes_per_second * compressed_share; }
};

using Flows = std::map<std::pair<int, int>, double>;  // bytes from one rack to another

struct Problem {
  struct Rack {
    double bytes_per_second = 0;  // its cap, each way
    std::vector<Sample> held;     // there already, or on their way
    bool is_preferred = false;    // it takes all the movers that fit
  };
  struct Host {  // one that may take guests
    int rack = 0;
    uint64_t free_memory = 0;
    double free_disk = 0;
    std::vector<int> mirrors;  // the hosts whose disks get a copy of all that this one receives
    std::vector<int> groups;   // of its guests, where those must be on separate hosts
    double bytes_per_second = kAmpleSpeed;  // of work; see Content::host_work()
    uint64_t memory = 0;                    // for guests, in all
    double cores = 0;                       // 0 if that is not known
    uint64_t vcpus = 0;                     // of its guests
    uint64_t max_vcpus = UINT64_MAX;
    PagePools free_pools;
    std::map<int, int64_t> stocks;  // what it has beyond each of `usual_stocks`
  };
  struct Mover {
    int source_rack = 0;
    int source_host = 0;  // numbered from 0, apart from `hosts`
    uint64_t memory = 0;
    int group = kNoGroup;
    std::shared_ptr<const Content> content;
    int tried_rack = kNowhere;  // an aborted attempt left some of its pages there
    std::vector<int> avoid;     // hosts, in ascending order
    double source_bytes_per_second = kAmpleSpeed;
    std::vector<int>
        failed_on;  // hosts, once for each failure; it goes there only as a last resort
    uint32_t vcpus = 0;
    bool needs_own_rack = false;   // among the movers of its group
    PagePools huge;                // a part of its memory
    std::map<int, int64_t> takes;  // of its host's stocks
    int staged_rack = kNowhere;    // its pages are there, from a staging or an attempt
    int staged_host = kNowhere;    // likewise, unless that host takes no guests now
    bool is_mirrored = true;       // a domain's pages are not
    int soft_group = kNoGroup;
    // What its local files put on the core. Others may have the same read-only ones.
    double written_file_bytes = 0;
    std::map<int, double> read_file_bytes;  // by a number for each path
    double staged_file_bytes = 0;           // of the written ones, in `staged_rack`
    std::set<int> staged_files;             // likewise
    double disk_bytes = 0;                  // that the written ones take on its source's disk
    int64_t rank = 0;                       // if room is short, lower ones stay behind
    int namesakes = kNoGroup;               // a host can have only one domain of each name
  };
  struct SoftGroup {  // its members prefer one host, or separate ones
    bool is_together = false;
    std::map<int, int> members_on;  // by host: how many of those that are no movers
  };

  std::vector<Rack> racks;  // sources and destinations
  std::vector<Host> hosts;
  std::vector<Mover> movers;
  std::vector<SoftGroup> soft_groups;
  std::vector<int64_t> usual_stocks;  // of a host: whatever else a manager counts
  Flows promised;                     // what moves outside this problem have yet to send
  proto::Gang::Dedup dedup = proto::Gang::RACK;
};

struct Placement {
  struct Move {
    int mover = 0;
    int host = kNowhere;
    double core_bytes = 0;
    double work = 0;              // at each end; see Content::host_work()
    double host_seconds = 0;      // that it takes if it has the slower of its hosts to itself
    double similarity_bytes = 0;  // that similar pages save, and core_bytes leaves out
    double shared_bytes = 0;      // of its memory: found at the destination
    bool throttled = false;       // it writes so fast that it may not converge
  };
  std::vector<Move> moves;                  // in order
  std::vector<int> unplaced;                // movers that fit nowhere
  std::vector<double> bytes_out, bytes_in;  // by rack, promised bytes included
  double seconds = 0;
  double host_seconds = 0;  // that the busiest host needs, if it is no faster than it has said
};

// Its effort grows with the drain's expected time, up to about a second.
Placement place(const Problem& problem);

// The steps of place(). An Assignment has each mover's host, or kNowhere.
using Assignment = std::vector<int>;
Assignment keep_staged(const Problem& problem);
Assignment search(const Problem& problem);
Assignment search_preferred_first(const Problem& problem);
Assignment spread(const Problem& problem, const Assignment& packed);
Assignment leave_headroom(const Problem& problem, const Assignment& assignment);
Assignment give_way_by_rank(const Problem& problem, Assignment assignment);
Assignment follow_soft_groups(const Problem& problem, Assignment assignment);
Placement schedule(const Problem& problem, const Assignment& assignment);

}  // namespace gangway::placement
