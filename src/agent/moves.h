// A move from its opening to its commit. moves.cc has each end's steps in one function.
//
//   source: Moves::leave()       ledger                 destination: Moves::arrive()
//   open ----------------------> open
//   transfer: pre-copy, pause, root ------------------> await_root: checks the memory against it
//                                handed over <--------- take_over: the guest runs
//   learn_outcome <-------------
//   check_instance                                      sync_image: on two hosts
//   report_check --------------> COMMITTED <----------- report_synced
//   destroy the instance <------ once both are in
//
// ledger/rules/ decides each change in the middle. If a daemon dies on the way, or the source
// reports first, the GuestReconciler takes the remaining steps. A domain has no image, and has the
// steps of domains/domain_moves.h instead.
#pragma once

#include "agent/disks/arriving_disks.h"
#include "agent/disks/local_disks.h"
#include "agent/guest_reconciler.h"
#include "dedup/service.h"
#include "move/destination_move.h"

namespace gangway::agent {

// Runs this host's end of each move. It lives as long as the loop runs. Loop only.
class Moves {
 public:
  // `domains` and `disks` are null on a host without libvirt.
  Moves(move::Host& host, vault::Vault& vault, dedup::Service& dedup, LocalGuests& guests,
        GuestReconciler& reconciler, DomainMoves* domains, LocalDisks* disks)
      : host_(host),
        vault_(vault),
        dedup_(dedup),
        guests_(guests),
        reconciler_(reconciler),
        domains_(domains),
        disks_(disks) {}

  Task<proto::MoveEnded> send(proto::MoveOrder order);
  // Returns once the new instance takes pages. The move goes on in the background.
  Task<proto::MoveBegun> receive(proto::BeginMove request, net::ConnectionPtr source);

  bool is_ready = false;  // to receive: the host has adopted its instances, and is registered

 private:
  using Instance = std::shared_ptr<guest::LocalGuest>;

  Task<> send_locked(GuestReconciler::Slot& slot, const move::Redirect& redirect);
  // A domain's instance may have another name than `guest`.
  Task<> leave(move::SourceMove& move, std::string guest, Instance instance);
  Task<> arrive(move::DestinationMove& move, Instance instance);
  Task<ledger::RunDecision> await_decision(std::string guest, Task<ledger::RunDecision> steps);
  Task<Instance> make_instance(const proto::GuestRecord& record, std::string offer,
                               ArrivingDisks* disks, net::ConnectionPtr source);
  Task<> destroy_leftovers(const proto::GuestRecord& record, const std::string& guest);

  move::Host& host_;
  vault::Vault& vault_;
  dedup::Service& dedup_;
  LocalGuests& guests_;
  GuestReconciler& reconciler_;
  DomainMoves* const domains_;
  LocalDisks* const disks_;
};

}  // namespace gangway::agent
