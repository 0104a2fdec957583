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
using Wait = proto::Verdict::Wait;

// A move's record begins in epoch 1, and its handover makes that 2.
constexpr uint64_t kDecidedEpoch = 3;
constexpr size_t kMaxWaitBytes = 256;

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
  if (host != verdict.keeper()) {
    record.set_awaits_keeper(awaits_keeper(move));
    record.set_is_awarded(verdict.has_award());
    return record;
  }
  *record.mutable_verdict() = verdict;
  record.mutable_verdict()->clear_definition();
  return record;
}

// A source that learns that it has won may remove its move file at any moment. After a
// return it must first say so, since the destination may have a later definition. So too
// with local disks, until it has found them.
DomainAnswer show_verdict(Effect effect, MoveRecord move, const RequestContext& in) {
  const std::string& host = in.caller;
  if (host == move.source() && move.domain().source_is_fenced()) {
    move.mutable_domain()->clear_source_is_fenced();
    const bool may_lack_disks = move.domain().disks_host() == host;
    if (is_returned(move) || may_lack_disks)
      move.mutable_domain()->mutable_wait()->set_cause(Wait::DISKS);
    effect.move = move;
  }
  return {std::move(effect), record_for(host, move)};
}

// A late copy of a request must not bring back a wait that the coordinator has ended.
bool is_outdated(const Wait& wait, const proto::Verdict& verdict) {
  return (verdict.has_award() && wait.cause() == Wait::DISKS) ||
         wait.boot_id() == verdict.cleared_boot_id();
}

DomainAnswer hear_keeper(MoveRecord move, const ChangeGuest::Confirm& said,
                         const RequestContext& in) {
  proto::Verdict& verdict = *move.mutable_domain();
  if (said.wait().ByteSizeLong() > kMaxWaitBytes) throw Error(Error::kInvalid, "no such boot");
  Effect effect;
  if (is_award_due(verdict) && said.done_award() == verdict.award().id()) {
    verdict.mutable_award()->set_is_done(true);
    effect.move = move;
  } else if (said.has_wait() && !is_outdated(said.wait(), verdict)) {
    *verdict.mutable_wait() = said.wait();
    effect.move = move;
  }
  return show_verdict(std::move(effect), move, in);
}

DomainAnswer change_move(GuestRecord guest, const ChangeGuest& change, const RequestContext& in) {
  if (change.confirm().has_begun() && in.caller == guest.move().destination() &&
      !guest.move().has_begun()) {
    guest.mutable_move()->set_has_begun(true);
    return {{.guest = guest}, guest};
  }
  const Effect effect = with_verdict(apply(guest, change, in));
  if (effect.remove) return show_verdict(effect, *effect.move, in);
  return {effect, effect.guest.value_or(guest)};
}

DomainAnswer settle(MoveRecord move, const std::string& host) {
  auto& unsettled = *move.mutable_domain()->mutable_unsettled();
  const auto found = std::ranges::find(unsettled, host);
  // The host may have been awarded the domain since it last asked.
  if (found == unsettled.end() || (host == move.domain().keeper() && is_award_due(move.domain())))
    return {};
  unsettled.erase(found);
  if (host == move.source()) move.mutable_domain()->clear_source_is_fenced();
  if (host == move.domain().keeper()) {
    move.mutable_domain()->clear_wait();
    move.mutable_domain()->mutable_definition()->mutable_libvirt()->clear_needs();
  }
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

bool is_about_files(const std::string& need, const proto::LibvirtDomain& domain) {
  if (need.starts_with("storage ") || need.starts_with("volume ")) return true;
  if (!domain.manager().empty()) return false;  // which fetches a base image at each start
  const auto is_content = [](const std::string& each) {
    return each.starts_with("content ") || each.starts_with("optional ");
  };
  if (is_content(need) || need.starts_with("copy ") || need.starts_with("carried read "))
    return true;
  // A host says nothing of the content of a file that it lets no domain read.
  const auto is_its_content = [&](const std::string& other) {
    return is_content(other) && other.ends_with(need.substr(need.find(' ')));
  };
  return (need.starts_with("read ") || need.starts_with("file ")) &&
         std::ranges::any_of(domain.needs(), is_its_content);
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
    if (in.caller == decided->domain().keeper() && has(decided->domain().unsettled(), in.caller))
      return hear_keeper(*decided, change.confirm(), in);
    return show_verdict({}, *decided, in);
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
  const proto::LibvirtDomain& whole = guest.definition().libvirt();
  proto::LibvirtDomain& kept = *definition.mutable_libvirt();
  kept.set_uuid(whole.uuid());
  kept.set_name(whole.name());
  kept.set_is_shut_off(whole.is_shut_off());
  *kept.mutable_written_disks() = whole.written_disks();
  kept.set_is_transient(whole.is_transient());
  kept.set_has_own_state(whole.has_own_state());
  kept.set_has_local_disks(whole.has_local_disks());
  for (const auto& file : whole.local_files()) {
    if (file.is_written()) *kept.add_local_files() = file;
  }
  return definition;
}

Effect with_verdict(Effect effect) {
  if (!effect.guest || !effect.move || !effect.guest->definition().has_libvirt()) return effect;
  const GuestRecord& guest = *effect.guest;
  proto::Verdict& verdict = *effect.move->mutable_domain();
  verdict.clear_unsettled();
  if (guest.owner() != effect.move->source() || guest.has_move()) verdict.clear_source_is_fenced();
  *verdict.mutable_definition() = definition_for_verdict(guest);
  // `gangway vm settle` may yet give it to a host whose storage nobody has compared.
  for (const std::string& need : guest.definition().libvirt().needs()) {
    if (verdict.source_is_fenced() && is_about_files(need, guest.definition().libvirt()))
      verdict.mutable_definition()->mutable_libvirt()->add_needs(need);
  }
  verdict.set_keeper(guest.owner());
  verdict.set_boot_id(guest.boot_id());
  if (guest.definition().libvirt().has_local_disks()) {
    const MoveRecord& move = *effect.move;
    verdict.set_disks_host(move.handed_over_unix_ms() != 0 ? move.destination() : move.source());
  }
  verdict.set_is_shut_off(guest.state() != GuestRecord::RUNNING);
  verdict.add_unsettled(effect.move->source());
  verdict.add_unsettled(effect.move->destination());
  if (guest.has_move()) return effect;  // its successor
  return {.remove = true, .move = std::move(effect.move)};
}

bool is_returned(const MoveRecord& move) {
  const proto::Verdict& verdict = move.domain();
  return verdict.keeper() == move.source() && verdict.is_shut_off() && !verdict.has_award() &&
         move.handed_over_unix_ms() != 0;
}

bool is_award_due(const proto::Verdict& verdict) {
  return verdict.has_award() && !verdict.award().is_done();
}

bool is_keeper_fenced(const proto::Verdict& verdict) {
  return has(verdict.unsettled(), verdict.keeper()) &&
         (verdict.source_is_fenced() || verdict.wait().cause() != Wait::NONE ||
          is_award_due(verdict));
}

bool awaits_keeper(const MoveRecord& move) {
  const proto::Verdict& verdict = move.domain();
  const bool may_have_lost_disks =
      !verdict.disks_host().empty() &&
      (verdict.source_is_fenced() || verdict.wait().cause() == Wait::DISKS);
  return is_keeper_fenced(verdict) &&
         (is_returned(move) || is_award_due(verdict) || may_have_lost_disks);
}

MoveRecord awarded(MoveRecord move, const std::string& keeper, const proto::Verdict::Award& award) {
  proto::Verdict& verdict = *move.mutable_domain();
  verdict.set_keeper(keeper);
  if (verdict.definition().libvirt().has_local_disks()) verdict.set_disks_host(keeper);
  verdict.set_is_shut_off(true);
  verdict.clear_source_is_fenced();
  verdict.clear_wait();
  *verdict.mutable_award() = award;
  for (const std::string& host : {move.source(), move.destination(), keeper}) {
    if (!has(verdict.unsettled(), host)) verdict.add_unsettled(host);
  }
  return move;
}

MoveRecord cleared(MoveRecord move) {
  move.mutable_domain()->set_cleared_boot_id(move.domain().wait().boot_id());
  move.mutable_domain()->clear_wait();
  return move;
}

}  // namespace gangway::ledger
