#pragma once

#include "agent/disks/local_disks.h"
#include "agent/guest_reconciler.h"
#include "proto/definitions.pb.h"

namespace gangway::agent {

// Runs this host's end of the move of a shut-off domain's definition: see proto/definitions.proto.
// It only gets as far as the handover. The Settler does the rest, as after a crash. It lives as
// long as the loop runs. Loop only.
class DefinitionMoves {
 public:
  DefinitionMoves(move::Host& host, GuestReconciler& reconciler, DomainMoves& domains,
                  LocalDisks& disks)
      : host_(host), reconciler_(reconciler), domains_(domains), disks_(disks) {}

  void route(net::Router& router, const bool& is_ready);  // as in Moves

 private:
  Task<proto::Done> with_lock(std::string guest, Task<> steps);
  Task<> leave(proto::MoveOrder order);
  Task<> send_files(const proto::MoveOrder& order, const DomainMoves::Leaving& leaving,
                    std::function<void()> check_files);
  Task<proto::Done> check_offered(const net::Connection& connection);
  Task<> arrive(proto::TakeDefinition request, net::Call& call);

  move::Host& host_;
  GuestReconciler& reconciler_;
  DomainMoves& domains_;
  LocalDisks& disks_;
  struct Offer {
    Inventory::Description found;
    std::function<void()> check_files;
    bool is_checked = false;
  };
  std::map<const net::Connection*, Offer> offered_;  // in open calls
};

}  // namespace gangway::agent
