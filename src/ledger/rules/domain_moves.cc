#include "ledger/rules/domain_moves.h"

#include "base/error.h"
#include "base/lists.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/uncommitted.h"
#include "proto/domains.pb.h"

namespace gangway::ledger {
namespace {

using proto::ChangeGuest;
using proto::GuestRecord;
using proto::MoveRecord;

// A move's record begins in epoch 1, and its handover makes that 2.
constexpr uint64_t kDecidedEpoch = 3;

std::optional<GuestRecord> record_for(const std::string& host, const MoveRecord& move) {
  const proto::Verdict& verdict = move.domain();
  if (!has(verdict.unsettled(), host)) return std::nullopt;
  GuestRecord record;
  *record.mutable_definition() = verdict.definition();
  record.set_state(verdict.is_shut_off() ? GuestRecord::STOPPED : GuestRecord::RUNNING);
  record.set_owner(verdict.keeper());
  record.set_first_instance(move.id());
  record.set_epoch(kDecidedEpoch);
  record.set_decided_move(move.id());
  record.set_other_holder(verdict.other_holder());
  return record;
}

// A source that learns that it has won may remove its move file at any moment.
DomainAnswer show_verdict(Effect effect, const MoveRecord& move, const std::string& host) {
  if (host == move.source() && move.domain().source_is_fenced())
    effect.move.emplace(move).mutable_domain()->clear_source_is_fenced();
  return {std::move(effect), record_for(host, move)};
}

DomainAnswer change_move(GuestRecord guest, const ChangeGuest& change, const RequestContext& in) {
  if (change.confirm().has_begun() && in.caller == guest.move().destination() &&
      !guest.move().has_begun()) {
    guest.mutable_move()->set_has_begun(true);
    return {{.guest = guest}, guest};
  }
  const Effect effect = with_verdict(apply(guest, change, in));
  if (effect.remove) return show_verdict(effect, *effect.move, in.caller);
  return {effect, effect.guest.value_or(guest)};
}

DomainAnswer settle(MoveRecord move, const std::string& host) {
  auto& unsettled = *move.mutable_domain()->mutable_unsettled();
  const auto found = std::ranges::find(unsettled, host);
  if (found == unsettled.end()) return {};
  unsettled.erase(found);
  if (host == move.source()) move.mutable_domain()->clear_source_is_fenced();
  return {.effect = {.move = std::move(move)}};
}

std::string dated(const ChangeGuest::OpenMove& open, const RequestContext& in) {
  proto::SavedDomain saved;
  if (open.saved().size() > kMaxSavedBytes)
    throw Error(Error::kInvalid, "the definition of {} is too long", open.definition().name());
  if (open.saved().empty() || !saved.ParseFromString(open.saved()))
    throw Error(Error::kInvalid, "the definition of {} is malformed", open.definition().name());
  saved.set_author(in.caller);
  *saved.mutable_seen() = open.definition().libvirt().seen();
  saved.set_saved_unix_ms(in.unix_ms);
  return saved.SerializeAsString();
}

// A refusal leaves no tombstone, so a late copy of the request may still open the move. Nobody runs
// that move, and its source aborts it when it next reconciles.
DomainAnswer open(const GuestRecord* guest, ChangeGuest change, const RequestContext& in) {
  const ChangeGuest::OpenMove request = change.open();
  change.mutable_open()->clear_definition();
  change.mutable_open()->clear_saved();
  if (guest != nullptr && is_record_of(*guest, request.id())) return {.record = *guest};
  Effect effect;
  if (guest == nullptr) {
    check_domain(request.definition());
    if (request.definition().name() != change.guest() || request.instance() == 0)
      throw Error(Error::kInvalid, "a move of {} needs its name and its instance", change.guest());
    proto::HostRecord source;
    source.set_name(in.caller);
    source.set_boot_id(in.caller_boot_id);
    GuestRecord running = *create(request.definition(), source, request.instance()).guest;
    running.set_state(GuestRecord::RUNNING);
    effect = apply(running, change, in);
    effect.saved_domain = dated(request, in);
  } else if (guest->definition().has_libvirt() && is_record_of(*guest, request.replaces())) {
    effect = apply(*guest, change, in);
  }
  if (effect.empty()) return {};
  effect.guest->set_first_instance(request.id());
  return {with_verdict(effect), effect.guest};
}

}  // namespace

Verdict verdict_of(const std::optional<GuestRecord>& record, const std::string& host, MoveId move) {
  if (!record || move == 0) return Verdict::kUnknown;
  if (record->move().id() == move) return Verdict::kOpen;
  if (is_uncommitted(*record, move)) return Verdict::kHandedOver;
  if (record->decided_move() != move) return Verdict::kUnknown;
  if (record->owner() != host) return Verdict::kLost;
  return record->state() == GuestRecord::RUNNING ? Verdict::kWon : Verdict::kWonShutOff;
}

uint64_t move_named_by(const ChangeGuest& change) {
  // At most one of them is set. A destination reports about the instance that has its move's id.
  return change.open().id() | change.hand_over().id() | change.abort().id() |
         change.checked().id() | change.report().instance() | change.confirm().move() |
         change.settled().move();
}

std::optional<DomainAnswer> apply_to_domain(const GuestRecord* guest, const MoveRecord* decided,
                                            const ChangeGuest& change, const RequestContext& in) {
  if (decided != nullptr && decided->has_domain()) {
    if (change.has_settled()) return settle(*decided, in.caller);
    return show_verdict({}, *decided, in.caller);
  }
  const bool is_domain = guest != nullptr && guest->definition().has_libvirt();
  if (!is_domain && !change.open().has_definition()) return std::nullopt;
  if (change.has_open()) return open(guest, change, in);
  const uint64_t move = move_named_by(change);
  const bool is_moving = guest->has_move() || guest->has_uncommitted();
  if (move != 0 ? !is_record_of(*guest, move) : !is_moving) return DomainAnswer();
  return change_move(*guest, change, in);
}

proto::GuestDefinition definition_for_verdict(const GuestRecord& guest) {
  proto::GuestDefinition definition = guest.definition();
  definition.clear_libvirt();
  definition.mutable_libvirt()->set_uuid(guest.definition().libvirt().uuid());
  definition.mutable_libvirt()->set_name(guest.definition().libvirt().name());
  definition.mutable_libvirt()->set_is_shut_off(guest.definition().libvirt().is_shut_off());
  return definition;
}

Effect with_verdict(Effect effect) {
  if (!effect.guest || !effect.move || !effect.guest->definition().has_libvirt()) return effect;
  const GuestRecord& guest = *effect.guest;
  proto::Verdict& verdict = *effect.move->mutable_domain();
  verdict.clear_unsettled();
  if (guest.owner() != effect.move->source() || guest.has_move()) verdict.clear_source_is_fenced();
  *verdict.mutable_definition() = definition_for_verdict(guest);
  verdict.set_keeper(guest.owner());
  verdict.set_is_shut_off(guest.state() != GuestRecord::RUNNING);
  verdict.add_unsettled(effect.move->source());
  verdict.add_unsettled(effect.move->destination());
  if (guest.has_move()) return effect;  // its successor
  return {.remove = true, .move = std::move(effect.move)};
}

MoveRecord awarded(MoveRecord move, const std::string& keeper) {
  proto::Verdict& verdict = *move.mutable_domain();
  verdict.set_keeper(keeper);
  verdict.set_is_shut_off(true);
  verdict.clear_other_holder();
  verdict.clear_source_is_fenced();
  verdict.clear_unsettled();
  verdict.add_unsettled(move.source());
  verdict.add_unsettled(move.destination());
  return move;
}

}  // namespace gangway::ledger
