#pragma once

#include "base/pool.h"
#include "dedup/rack_peers.h"

namespace gangway::dedup {

struct Answer {
  std::string_view holder;  // empty: the page is this host's to bring
  uint16_t generation = 0;
};

// What a holder that was named turned out not to have.
struct HolderMiss {
  std::string holder;
  uint64_t view = 0;  // in which it was named
  std::vector<uint16_t> generations;
};

struct Claimed {
  std::span<const Answer> answers;    // one for each name
  uint64_t view = 0;                  // the current one, until the caller next waits
  std::shared_ptr<const void> owner;  // of the answers
};

// Claims one gang's pages at the servers of their shards, and rides out the loss of a server. Loop
// only.
//
// One offer has only a few names for each server, and a message costs as much as a hundred names.
// So claims that have to wait for earlier ones go together, in one round. An urgent claim goes
// alone and at once, since a round takes as long as the slowest server of the rack.
class IndexClient {
 public:
  IndexClient(RackPeers& peers, std::string gang) : peers_(peers), gang_(std::move(gang)) {}

  // Every answer is from the present view: the caller must note what is its to bring before it next
  // waits, so that a new server that collects from this host hears of it. Throws once `abandoned`
  // says so.
  Task<Claimed> claim(std::span<const page::Name> names, const HolderMiss* miss,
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
  Gate in_flight_{2};
  std::shared_ptr<Round> forming_;  // it waits at the gate, and takes more names meanwhile
};

}  // namespace gangway::dedup
