// Decides when an instance of a guest may run. State machines without I/O.
//
// This is the whole rule. An instance runs only if the ledger's record names it, on this host and
// in this boot, in the answer to a writing transaction. The one exception is a source that has not
// yet sent its root, because no destination can take the guest over without the root.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::ledger {

struct Self {
  std::string host;
  std::string boot_id;
};

enum class RunDecision {
  kRun,
  kWait,  // stay as it is: a move is open, or its start has not been recorded
  kKeep,  // stay paused: the guest has been handed over, but the move is not committed
  kEnd,   // it can never run again
};

RunDecision may_run(const proto::GuestRecord& record, const Self& self, InstanceId instance);

// What a host asks of the ledger. proto/ledger.proto says what each request does.
proto::ChangeGuest confirm_request(std::string guest, MoveId move = {});
proto::ChangeGuest settled_request(std::string guest, MoveId move);
proto::ChangeGuest open_request(const proto::MoveOrder& order, InstanceId instance);
proto::ChangeGuest abort_request(std::string guest, MoveId move, std::string reason = "");
proto::ChangeGuest report_request(const Self& self, std::string guest, InstanceId instance,
                                  proto::ChangeGuest::Report::What what, std::string reason = "");

// What the destination and the source tell the ledger after the handover.
proto::ChangeGuest synced_request(const Self& self, std::string guest, MoveId move,
                                  const std::vector<std::string>& hosts);
proto::ChangeGuest arrival_request(const Self& self, std::string guest, InstanceId instance,
                                   proto::ChangeGuest::Report::What what, Duration held,
                                   std::string reason = "");
proto::ChangeGuest image_lost_request(const Self& self, std::string guest, MoveId move);
proto::ChangeGuest checked_request(std::string guest, MoveId move,
                                   proto::MoveRecord::SourceCheck check);

// One end's part in deciding one move.
class Handover {
 public:
  // At the source, `instance` is the one that runs. At the destination it is
  // instance_made_by(move).
  Handover(Self self, std::string guest, MoveId move, InstanceId instance)
      : self_(std::move(self)), guest_(std::move(guest)), move_(move), instance_(instance) {}

  // Source, optionally: the guest's first instance. The record of another guest of that name, as
  // after a reinstall, then counts as no record.
  void set_life(uint64_t first_instance) { life_ = first_instance; }
  bool is_about(const proto::GuestRecord& record) const {
    return life_ == 0 || record.first_instance() == life_;
  }

  // Source of a domain. Its move file outlasts the move, so it need not wait for a lost record.
  void set_has_move_file() { has_move_file_ = true; }

  // Source: just before the root is sent. Returns false if it must not be.
  [[nodiscard]] bool mark_root_sent();
  // Destination: the roots are equal and the image is finished. Returns false if it is too late.
  [[nodiscard]] bool verified(proto::Image image, proto::PageCounts received = {});
  // Either end. The first reason stands. A destination that has verified goes on asking for the
  // guest.
  void give_up(proto::MoveRecord::AbortCause abort_cause, std::string reason);

  MoveId move() const { return move_; }
  bool has_sent_root() const { return root_sent_; }
  bool has_given_up() const { return abort_.has_value(); }
  // What this end may do with its instance before the ledger has answered.
  RunDecision local_decision() const;

  // What to ask of the ledger, again and again, until on_answer() is not kWait.
  proto::ChangeGuest request() const;
  RunDecision on_answer(const std::optional<proto::GuestRecord>& record) const;

 private:
  bool is_source() const { return instance_ != instance_made_by(move_); }

  Self self_;
  std::string guest_;
  MoveId move_;
  InstanceId instance_;
  uint64_t life_ = 0;
  bool has_move_file_ = false;
  bool root_sent_ = false;
  std::optional<proto::Image> image_;
  proto::PageCounts received_;
  std::optional<proto::ChangeGuest::AbortMove> abort_;
};

}  // namespace gangway::ledger
