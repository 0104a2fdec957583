#pragma once

#include "base/pool.h"
#include "dedup/bypass.h"
#include "proto/dedup.pb.h"

namespace gangway::dedup {

struct Answer {
  uint32_t index = 0;       // of the fingerprint
  std::string_view holder;  // empty: the page is this host's to pull
  uint16_t generation = 0;
  std::string_view rival = {};  // of a page to pull: who must be asked first, as Bypass explains
};

// Reports that a holder from the index did not have some pages.
struct HolderMiss {
  std::string holder;
  uint64_t view = 0;  // in which it was named
  std::vector<uint16_t> generations;
};

// Claims one gang's pages at the servers of their shards, and retries when a server is lost. Loop
// only.
//
// One offer has only a few fingerprints for each server, and a message costs as much as a hundred
// fingerprints. So claims that have to wait for earlier ones go together, in one round. An urgent
// claim goes alone and at once. A server that is late holds up only its own part of a round.
class IndexClient {
 public:
  using OwnServer = std::function<Task<proto::Answers>(const proto::Claim&)>;
  // Without `own_server` it calls this host as it does any other. `bypass` may be left out only if
  // every host of the rack does so.
  IndexClient(RackPeers& peers, std::string gang, OwnServer own_server = nullptr,
              Bypass* bypass = nullptr)
      : peers_(peers),
        gang_(std::move(gang)),
        own_server_(std::move(own_server)),
        bypass_(bypass) {}

  // Is given answers from the current view. It must record at once which pages this host is to
  // pull, so that a new server learns of them when it rebuilds a shard. It must not throw.
  using OnAnswers = std::function<void(std::span<const Answer> answers, uint64_t view)>;

  // Returns once each fingerprint has had its answer. Those usually come all together. Throws when
  // `abandoned` returns true.
  //
  // With `in_pause` it bypasses a server that keeps it waiting. Its call to that server outlasts it
  // then, and holds `in_pause`, which must keep this object alive.
  Task<> claim(std::span<const page::Fingerprint> fingerprints, const HolderMiss* miss,
               const std::function<bool()>& abandoned, const OnAnswers& on_answers,
               Priority priority = Priority::kNormal,
               std::shared_ptr<const void> in_pause = nullptr);

 private:
  struct Round;
  struct Part;

  Task<> run(std::shared_ptr<Round> round, Priority priority);
  void split(Round& round);
  Task<> bypass_late_servers(std::shared_ptr<Round> round, Time began);
  std::optional<Answer> answer_of(Round& round, uint32_t index) const;
  Task<> ask(Part& part, Round& round);

  RackPeers& peers_;
  const std::string gang_;
  const OwnServer own_server_;
  Bypass* const bypass_;
  Semaphore in_flight_{2};
  std::shared_ptr<Round> forming_;  // takes more fingerprints while it waits at the semaphore
};

}  // namespace gangway::dedup
