#include "ledger/rules/handover.h"

namespace gangway::ledger {

RunDecision may_run(const proto::GuestRecord& record, const Self& self, InstanceId instance) {
  if (record.has_move() && record.move().id() == instance) return RunDecision::kWait;
  if (record.has_uncommitted() && record.uncommitted().source_instance() == instance) {
    return RunDecision::kKeep;
  }
  if (record.decided_move() != 0) {
    // Each end has one instance of a move, and an administrator's verdict does not know its id.
    const bool has_won =
        record.owner() == self.host && record.state() == proto::GuestRecord::RUNNING;
    return has_won ? RunDecision::kRun : RunDecision::kEnd;
  }
  if (record.instance() != instance || record.owner() != self.host ||
      record.boot_id() != self.boot_id) {
    return RunDecision::kEnd;
  }
  switch (record.state()) {
    case proto::GuestRecord::RUNNING:
      return record.has_move() ? RunDecision::kWait : RunDecision::kRun;
    case proto::GuestRecord::BOOTING:
    case proto::GuestRecord::RESTORING:
      return RunDecision::kWait;
    default:
      return RunDecision::kEnd;
  }
}

proto::ChangeGuest confirm_request(std::string guest, MoveId move) {
  proto::ChangeGuest change;
  change.set_guest(std::move(guest));
  change.mutable_confirm()->set_move(move);
  return change;
}

proto::ChangeGuest settled_request(std::string guest, MoveId move) {
  proto::ChangeGuest change;
  change.set_guest(std::move(guest));
  change.mutable_settled()->set_move(move);
  return change;
}

proto::ChangeGuest open_request(const proto::MoveOrder& order, InstanceId instance) {
  proto::ChangeGuest change;
  change.set_guest(order.guest());
  proto::ChangeGuest::OpenMove& open = *change.mutable_open();
  open.set_id(order.id());
  open.set_instance(instance);
  open.set_gang(order.gang());
  open.set_destination(order.destination());
  open.set_term(order.term());
  open.set_max_pause_us(order.max_pause_us());
  if (order.has_max_slowdown()) open.set_max_slowdown(order.max_slowdown());
  open.set_replaces(order.replaces());
  open.set_signature(order.signature());
  return change;
}

proto::ChangeGuest abort_request(std::string guest, MoveId move, std::string reason) {
  proto::ChangeGuest change;
  change.set_guest(std::move(guest));
  change.mutable_abort()->set_id(move);
  change.mutable_abort()->set_reason(std::move(reason));
  return change;
}

proto::ChangeGuest report_request(const Self& self, std::string guest, InstanceId instance,
                                  proto::ChangeGuest::Report::What what, std::string reason) {
  proto::ChangeGuest change;
  change.set_guest(std::move(guest));
  change.mutable_report()->set_what(what);
  change.mutable_report()->set_instance(instance);
  change.mutable_report()->set_boot_id(self.boot_id);
  change.mutable_report()->set_reason(std::move(reason));
  return change;
}

proto::ChangeGuest synced_request(const Self& self, std::string guest, MoveId move,
                                  const std::vector<std::string>& hosts) {
  proto::ChangeGuest change;
  change.set_guest(std::move(guest));
  change.mutable_synced()->set_id(move);
  change.mutable_synced()->set_boot_id(self.boot_id);
  change.mutable_synced()->mutable_hosts()->Add(hosts.begin(), hosts.end());
  return change;
}

proto::ChangeGuest arrival_request(const Self& self, std::string guest, InstanceId instance,
                                   proto::ChangeGuest::Report::What what, Duration held,
                                   std::string reason) {
  proto::ChangeGuest change =
      report_request(self, std::move(guest), instance, what, std::move(reason));
  change.mutable_report()->set_held_us(to_microseconds(held));
  return change;
}

proto::ChangeGuest image_lost_request(const Self& self, std::string guest, MoveId move) {
  proto::ChangeGuest change;
  change.set_guest(std::move(guest));
  change.mutable_image_lost()->set_id(move);
  change.mutable_image_lost()->set_boot_id(self.boot_id);
  return change;
}

proto::ChangeGuest checked_request(std::string guest, MoveId move,
                                   proto::MoveRecord::SourceCheck check) {
  proto::ChangeGuest change;
  change.set_guest(std::move(guest));
  change.mutable_checked()->set_id(move);
  change.mutable_checked()->set_check(check);
  return change;
}

bool Handover::mark_root_sent() {
  root_sent_ = root_sent_ || !abort_;
  return root_sent_;
}

bool Handover::verified(proto::Image image, proto::PageCounts received) {
  if (!mark_root_sent()) return false;
  image_ = std::move(image);
  received_ = std::move(received);
  return true;
}

void Handover::give_up(proto::MoveRecord::AbortCause abort_cause, std::string reason) {
  if (abort_) return;
  abort_.emplace();
  abort_->set_abort_cause(abort_cause);
  abort_->set_reason(std::move(reason));
}

RunDecision Handover::local_decision() const {
  if (root_sent_ || !abort_) return RunDecision::kWait;
  return is_source() ? RunDecision::kRun : RunDecision::kEnd;
}

proto::ChangeGuest Handover::request() const {
  proto::ChangeGuest change;
  change.set_guest(guest_);
  if (image_) {
    change.mutable_hand_over()->set_id(move_);
    change.mutable_hand_over()->set_boot_id(self_.boot_id);
    *change.mutable_hand_over()->mutable_image() = *image_;
    *change.mutable_hand_over()->mutable_received() = received_;
  } else {
    // This is also how a source learns of the handover: the abort then has no effect.
    if (abort_) *change.mutable_abort() = *abort_;
    change.mutable_abort()->set_id(move_);
    change.mutable_abort()->set_first_instance(life_);
  }
  return change;
}

RunDecision Handover::on_answer(const std::optional<proto::GuestRecord>& record) const {
  // A deletion shows as a DELETING record, so a store that has none has lost it. If the root has
  // been sent, the source's instance may be the only one or a second one, and nobody can say which.
  if (!record && !is_source()) return RunDecision::kEnd;
  if (!record && root_sent_ && has_move_file_) return RunDecision::kKeep;
  if (!record) return root_sent_ ? RunDecision::kWait : RunDecision::kRun;
  if (record->has_move() && record->move().id() == move_) return RunDecision::kWait;
  // Any other open move is a leftover of this host, which has sent no root for it and never will.
  proto::GuestRecord decided = *record;
  decided.clear_move();
  return may_run(decided, self_, instance_);
}

}  // namespace gangway::ledger
