// One pass of a staging over one guest. See docs/staging.md.
//
//   source: SourcePass            ledger                 destination: DestinationPass
//   may it, and to where? ------> CheckStaging
//   looks at all pages, and waits
//   BeginStage ----------------------------------------> may it? (CheckStaging)
//   offers the pages that are still the same ----------> claims, pulls, fetches, as in a move
//   SyncStage -----------------------------------------> syncs its disk
#pragma once

#include "agent/local_guests.h"
#include "agent/staging/source_pass.h"
#include "dedup/service.h"

namespace gangway::agent {

// Runs this host's end of each pass. It lives as long as the loop runs. Loop only.
class Stagings {
 public:
  Stagings(move::Host& host, vault::Vault& vault, dedup::Service& dedup, LocalGuests& guests,
           DiskParts* disks);

  // The pass stops if `leader` closes.
  Task<proto::MoveEnded> send(proto::MoveOrder order, net::ConnectionPtr leader);
  void stop_passes_over(const std::string& guest);

 private:
  Task<proto::Done> receive(proto::BeginStage request, net::ConnectionPtr source);
  std::shared_ptr<guest::LocalGuest> find_running(const proto::MoveOrder& order) const;

  move::Host& host_;
  vault::Vault& vault_;
  dedup::Service& dedup_;
  LocalGuests& guests_;
  DiskParts* const disks_;                         // null on a host without libvirt
  std::list<std::shared_ptr<SourcePass>> passes_;  // as they were ordered
  CondVar pass_ended_;
  std::map<std::string, net::ConnectionPtr> sources_;  // of the passes to this host, by guest
};

}  // namespace gangway::agent
