#pragma once

#include "agent/copies.h"
#include "agent/curator.h"
#include "agent/registration.h"
#include "base/cpu_throttle.h"
#include "dedup/sent_log.h"
#include "dedup/service.h"
#include "proto/move.pb.h"

namespace gangway::transfer {
struct SenderContext;
}

namespace gangway::agent {

struct Settings {
  std::vector<std::string> control_hosts;
  uint64_t memory_bytes = 0;
  Path data_dir;
  Path run_dir;
  std::string boot_id;
  Path arrivals_log;  // optional
  guest::Settings guests;
  CpuThrottle* cpu_throttle = nullptr;  // to keep at what the drains allow; optional
};

// Everything that a host with guests does. It keeps its guests as the ledger says, runs its ends of
// moves, and plays its parts in the rack. It lives as long as the loop runs. Loop only.
//
// It does one thing at a time with each guest, so no answer from the ledger can be overtaken by a
// later move's pause.
class Agent {
 public:
  Agent(net::Network& network, Settings settings);
  Task<> run();

 private:
  struct Move {
    uint64_t id;
    std::function<void(std::string)> cancel;
    std::function<bool()> is_open = [] { return true; };  // in the ledger, as far as this end knows
  };
  struct Slot {
    Gate turn;
    std::optional<Move> move;
    bool reconcile_wanted = false;
  };
  using SlotPtr = std::shared_ptr<Slot>;

  void route(net::Router& router);
  SlotPtr slot_of(const std::string& guest);
  Task<proto::MoveEnded> send(proto::MoveOrder order);
  Task<> receive(proto::BeginMove request, net::ConnectionPtr source);
  Task<> conclude(std::shared_ptr<guest::Copy> copy, Task<move::Verdict> move);

  Task<> follow_cpu_limit();
  void reconcile_soon(const std::string& guest);
  Task<> reconcile_all();
  Task<> reconcile(std::string guest);
  Task<> obey(proto::GuestRecord record);
  Task<> check_is_gone(const proto::GuestRecord& record);
  Task<> follow_commit(const proto::GuestRecord& record);
  Task<> start(const proto::GuestRecord& record);
  Task<std::optional<proto::GuestRecord>> report(const proto::GuestRecord& record,
                                                 proto::ChangeGuest::Report::What what,
                                                 std::string reason = "");

  net::Network& network_;
  const Settings settings_;
  ledger::Client ledger_;
  Registration registration_;
  vault::Vault vault_;
  move::Clerk clerk_;
  rack::Member member_;
  Copies copies_;
  dedup::Service dedup_;
  dedup::SentLog departures_{member_};
  std::weak_ptr<transfer::SenderContext> sender_context_;
  Curator curator_;
  std::map<std::string, std::weak_ptr<Slot>> slots_;
  std::set<std::string> awaiting_commit_;  // guests whose records are polled until the move ends
  bool started_ = false;
};

}  // namespace gangway::agent
