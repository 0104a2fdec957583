#pragma once

#include "base/pool.h"
#include "dedup/rack_peers.h"

namespace gangway::dedup {

struct Answer {
  std::string_view holder;  // empty: the page is this host's to pull
  uint16_t generation = 0;
};

// Reports that a holder from the index did not have some pages.
struct HolderMiss {
  std::string holder;
  uint64_t view = 0;  // in which it was named
  std::vector<uint16_t> generations;
};

struct Claimed {
  std::span<const Answer> answers;    // one for each fingerprint
  uint64_t view = 0;                  // the current one, until the caller next waits
  std::shared_ptr<const void> owner;  // of the answers
};

// Claims one gang's pages at the servers of their shards, and retries when a server is lost. Loop
// only.
//
// One offer has only a few fingerprints for each server, and a message costs as much as a hundred
// fingerprints. So claims that have to wait for earlier ones go together, in one round. An urgent
// claim goes alone and at once, since a round takes as long as the slowest server of the rack.
class IndexClient {
 public:
  IndexClient(RackPeers& peers, std::string gang) : peers_(peers), gang_(std::move(gang)) {}

  // Every answer is from the current view. The caller must record which pages it is to pull before
  // its next co_await, so that a new server learns of them when it rebuilds a shard. Throws when
  // `abandoned` returns true.
  Task<Claimed> claim(std::span<const page::Fingerprint> fingerprints, const HolderMiss* miss,
                      const std::function<bool()>& abandoned,
                      Priority priority = Priority::kNormal);

 private:
  struct Round;
  struct Part;

  Task<> run(Round& round, Priority priority);
  Task<> send(Round& round);
  Task<> ask(std::string server, const Part& part, Round& round);

  RackPeers& peers_;
  const std::string gang_;
  Semaphore in_flight_{2};
  std::shared_ptr<Round> forming_;  // takes more fingerprints while it waits at the semaphore
};

}  // namespace gangway::dedup
