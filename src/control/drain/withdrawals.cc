#include "control/drain/withdrawals.h"

namespace gangway::control {

Withdrawals::Withdrawals(const Records& records, std::string drain)
    : records_(records), drain_(std::move(drain)) {
  for (const std::string& key : records.moves_of(drain_)) note_move(key);
}

void Withdrawals::step(const Changes& changes) {
  for (const std::string& key : changes.moves) note_move(key);
  for (const std::string& name : changes.guests) note_guest(name);
}

void Withdrawals::note_move(const std::string& key) {
  const proto::MoveRecord* move = records_.ledger.moves.find(key);
  if (move == nullptr || move->gang() != drain_ || !move->has_domain()) return;
  const proto::GuestDefinition& as_sent = move->domain().definition();
  if (as_sent.isolated() || as_sent.libvirt().is_shut_off()) return;
  proto::Gang::Withdrawal& shared = shared_[as_sent.libvirt().uuid()].emplace_back();
  shared.set_move(move->id());
  shared.set_destination(move->destination());
  note_guest(move->guest());
}

void Withdrawals::note_guest(const std::string& name) {
  const proto::GuestRecord* guest = records_.guest(name);
  if (guest == nullptr || !guest->definition().isolated()) return;
  if (const auto moves = shared_.extract(guest->definition().libvirt().uuid()))
    withdrawn_.insert(withdrawn_.end(), moves.mapped().begin(), moves.mapped().end());
}

void Withdrawals::announce(const std::string& rack, proto::Gang& gang) const {
  for (const proto::Gang::Withdrawal& withdrawal : withdrawn_) {
    if (records_.rack_of(withdrawal.destination()) == rack) *gang.add_withdrawals() = withdrawal;
  }
}

}  // namespace gangway::control
