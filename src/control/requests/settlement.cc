#include "control/requests/settlement.h"

#include "base/names.h"
#include "control/requests/cordons.h"
#include "control/requests/domain_api.h"
#include "control/requests/keepers_files.h"
#include "control/requests/saved_domains.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/upgrade.h"
#include "ledger/server/disputes.h"

namespace gangway::control {

using enum UnsettledMove::Kind;
using Wait = proto::Verdict::Wait;

void require_trusted_store(const ledger::Ledger& ledger) {
  if (ledger::is_disputed(ledger))
    throw Error(Error::kConflict, "hosts do not trust the store; see `gangway status`");
}

std::vector<const proto::MoveRecord*> unsettled_on(const Records& records, const std::string& host,
                                                   const std::string& uuid) {
  auto moves = records.unsettled_on(host);
  std::erase_if(moves,
                [&](auto* move) { return move->domain().definition().libvirt().uuid() != uuid; });
  return moves;
}

bool is_tidying_up(const Records& records, const std::string& host, const std::string& uuid) {
  return std::ranges::any_of(unsettled_on(records, host, uuid), [&](const proto::MoveRecord* move) {
    const proto::Verdict& verdict = move->domain();
    if (verdict.keeper() != host) return !ledger::awaits_keeper(*move);
    const bool says_it_waits =
        verdict.wait().cause() != Wait::NONE && !verdict.wait().boot_id().empty();
    return !says_it_waits && !ledger::is_award_due(verdict);
  });
}

Holders holders_but_spares(const std::string& uuid, const HostSurvey& survey, const Moves& moves) {
  Holders holders = holders_of(uuid, survey);
  for (const UnsettledMove& move : moves) {
    const std::optional<Listing>& listing = survey.of(move.record.source()).listing;
    if (move.kind == kUncommitted && listing && fence_of(*listing, uuid) == nullptr)
      holders = holders.without({move.record.source()});
  }
  return holders;
}

// Null unless that host has answered, and has its file of that move.
const proto::Inventory::Fence* Settlement::file_on(const std::string& host,
                                                   const proto::MoveRecord& move) const {
  const std::optional<Listing>& there = survey.of(host).listing;
  const proto::Inventory::Fence* file = there ? fence_of(*there, uuid) : nullptr;
  return file != nullptr && file->move() == move.id() ? file : nullptr;
}

bool Settlement::is_paused_at_source(const UnsettledMove& move) const {
  const std::string& source = move.record.source();
  const proto::Inventory::Fence* file = file_on(source, move.record);
  return file != nullptr && !file->runs() && !ledger::is_of_upgrade(move.record) &&
         survey.of(source).listing->has_process_of(uuid);
}

// Whether the host is a source that has paused the guest, which has not run anywhere since.
bool Settlement::holds_only_copy(const std::string& host) const {
  if (is_discarded) return false;
  if (is_vouched_for && host == keeper) return true;
  const auto has_not_arrived = [&](const UnsettledMove& move) {
    const proto::MoveRecord& record = move.record;
    // An earlier request has found that, or an abort has outlasted `store accept`.
    const bool may_resume = record.domain().keeper() == host && !record.domain().is_shut_off();
    if (may_resume && record.domain().has_award()) return true;
    const proto::Inventory::Fence* arrived = file_on(record.destination(), record);
    return move.kind == kUnknown && record.source() == host && file_on(host, record) != nullptr &&
           ((arrived != nullptr && arrived->never_ran()) ||
            (may_resume && record.outcome() == proto::MoveRecord::ABORTED));
  };
  const std::optional<Listing>& there = survey.of(host).listing;
  return there && there->has_process_of(uuid) && std::ranges::any_of(moves, has_not_arrived);
}

bool Settlement::has_latest_definition() const {
  if (holders.running.contains(keeper) || holds_only_copy(keeper)) return true;
  const proto::Inventory::Fence* fence = fence_of(listing, uuid);
  const auto ran_there_last = [&](const UnsettledMove& move) {
    const proto::MoveRecord& record = move.record;
    if (record.domain().wait().cause() == Wait::SEARCH && record.domain().keeper() == keeper)
      return true;
    if (ledger::is_of_upgrade(record)) return !record.domain().award().defines();
    return ledger::is_returned(record) && keeper == record.destination() && fence != nullptr &&
           fence->move() == record.id();
  };
  return listing.domains.contains(uuid) && std::ranges::all_of(moves, ran_there_last);
}

// Each host that the domain may have been left with must have answered, or be off.
void Settlement::check_former_keepers() const {
  for (const auto& [kind, move, revision] : moves) {
    if (kind == kUncommitted && survey.of(move.destination()).kind != HostAnswer::kOff)
      throw Error(Error::kConflict, "{} is still moving; `gangway vm list` says what it waits for",
                  name);
    const Names hosts =
        kind == kUnknown ? Names{move.source(), move.destination()} : Names{move.domain().keeper()};
    for (const std::string& host : hosts) {
      if (!survey.answers.contains(host)) {
        if (kind != kUnknown || !cluster.ledger.awaits_former_hosts()) continue;  // it is forgotten
        throw Error(
            Error::kConflict,
            "{} cannot be settled: {:.64} may have it, and this store does not know that host; "
            "start its daemon, or see `gangway store accept --help`",
            name, host);
      }
      if (const std::string why = why_unknown(host, survey.of(host)); !why.empty())
        throw Error(Error::kConflict, "{} cannot be settled: {}", name, why);
      if (kind == kDecided && survey.of(host).listing && is_tidying_up(cluster.records, host, uuid))
        throw Error(Error::kConflict, "the last move of {} has left it with {}, which answers",
                    name, host);
    }
  }
  const std::string moving = cluster.records.moving_as(uuid);
  if (!moving.empty() && std::ranges::count(moves, kUncommitted, &UnsettledMove::kind) == 0)
    throw Error(Error::kConflict, "{} is moving as {}", name, moving);
}

void Settlement::check_no_rival() const {
  Holders others = holders.without({keeper});
  others.silent.merge(unknown_hosts(cluster));
  for (const UnsettledMove& move : moves) {
    const std::string& source = move.record.source();
    if (source == keeper || !holders.running.empty() || !holds_only_copy(source)) continue;
    throw Error(Error::kConflict,
                "{0} is paused on {1}, and has run nowhere else since; settle it on {1}, which "
                "resumes it, or end it with --discard",
                name, source);
  }
  // `virsh migrate` leaves a definition behind. That is no rival of the host that runs the domain,
  // or had it.
  const bool stays = holders.running.contains(keeper) || holds_only_copy(keeper) ||
                     std::ranges::all_of(moves, [&](const UnsettledMove& move) {
                       return move.kind != kUnknown && move.record.domain().keeper() == keeper;
                     });
  if (const Names& rivals = others.running.empty() && !stays ? others.startable : others.running;
      !rivals.empty()) {
    throw Error(Error::kConflict,
                "{0} {1} on {2}; if that copy is the latest, settle it on {2}, and otherwise first "
                "remove it there",
                name, others.running.empty() ? "can be started" : "runs", *rivals.begin());
  }
  if (!others.just_left.empty())
    throw Error(Error::kConflict, "{} has just left {}; try again", name, listed(others.just_left));
  if (!others.silent.empty() && !request.ignore_silent_hosts() &&
      !holders.running.contains(keeper)) {
    throw Error(
        Error::kConflict,
        "{} may run on a host that does not answer ({:.200}). Bring that back, or confirm it "
        "off. If you know that it does not run there, add --ignore-silent-hosts",
        name, listed(others.silent));
  }
}

// A host that runs the domain, or has yet to settle it, has not been called safe.
void Settlement::check_cordons(const std::string& actor) const {
  if (listing.has_process_of(uuid) || fence_of(listing, uuid) != nullptr) return;
  const std::string why = why_others_may_switch_off(cluster.records, keeper, actor);
  if (!why.empty()) throw Error(Error::kConflict, "name another host than {}: {}", keeper, why);
}

// The administrator's word replaces only an outcome that is lost. check_no_rival() comes before it,
// so a destination that has kept the domain speaks against that word.
void Settlement::vouch_for_paused_copy() {
  if (holders.running.contains(keeper) || holds_only_copy(keeper)) return;
  for (const UnsettledMove& move : moves) {
    if (move.kind != kUnknown || move.record.outcome() == proto::MoveRecord::COMMITTED)
      throw Error(Error::kConflict, "the store knows how the move of {} ended; leave out --resume",
                  name);
    if (move.record.source() != keeper || !is_paused_at_source(move))
      throw Error(Error::kConflict,
                  "the move of {} from {} has left no paused copy on {}; leave out --resume", name,
                  move.record.source(), keeper);
  }
  is_vouched_for = true;
}

// Such a copy has the guest's only memory if its move was aborted, and would corrupt the disks if
// the guest has run since. A destination that has tidied up looks the same in both cases.
void Settlement::check_no_copy_in_doubt() const {
  if (is_discarded || !holders.running.empty()) return;
  for (const UnsettledMove& move : moves) {
    const std::string& source = move.record.source();
    if (move.kind != kUnknown || !is_paused_at_source(move) || holds_only_copy(source)) continue;
    throw Error(Error::kConflict,
                "{0} is paused on {1}, and may have run on {2} since. If the log of {2} says "
                "\"move {3} was aborted\", settle it on {1} with --resume. Otherwise that can "
                "corrupt its disks: add --discard, which ends the paused copy",
                name, source, move.record.destination(), ledger::move_name(move.record.id()));
  }
}

// The same path may lead to other files there. The move has checked that for its own ends. A
// definition on another host shows nothing, since it may be of any age.
Task<> Settlement::check_storage() {
  if (has_latest_definition()) co_return;
  for (const UnsettledMove& move : moves) {
    const proto::MoveRecord& record = move.record;
    if (keeper == record.source() || keeper == record.destination()) continue;
    std::string end;
    for (const std::string& host : {record.destination(), record.source()}) {
      if (survey.of(host).listing) end = host;
    }
    co_await check_keepers_files(cluster, record.domain().definition(), keeper, end);
  }
}

// Empty if neither the store nor the move's files show it. A definition shows nothing: `virsh
// migrate` leaves one behind, with a TPM's state and firmware variables.
std::string Settlement::last_host_after(const UnsettledMove& move) const {
  const proto::MoveRecord& record = move.record;
  const auto *left = file_on(record.source(), record),
             *arrived = file_on(record.destination(), record);
  // A source whose disk was replaced or restored has made its file anew, with itself as both ends.
  if (left != nullptr && left->destination() != record.destination()) return "";
  if (left != nullptr && arrived != nullptr && arrived->never_ran()) return record.source();
  if (move.kind == kUnknown) return ledger::is_of_upgrade(record) ? record.source() : "";
  return ledger::is_returned(record) && arrived != nullptr ? record.destination()
                                                           : record.domain().keeper();
}

// The state on the keeper's own disks counts only if the guest ran there last, or on the
// administrator's word.
proto::DefineDomain::State Settlement::state_to_require() const {
  const auto was_awarded = [&](const UnsettledMove& move) {
    const proto::Verdict& verdict = move.record.domain();
    return move.kind == kDecided && verdict.has_award() && verdict.keeper() == keeper;
  };
  if (request.accept_state() || holders.running.contains(keeper) || holds_only_copy(keeper) ||
      std::ranges::all_of(moves, was_awarded))
    return proto::DefineDomain::UNCHECKED;
  const auto ended_there = [&](const auto& move) { return last_host_after(move) == keeper; };
  return std::ranges::all_of(moves, ended_there) ? proto::DefineDomain::ANY_STORAGE
                                                 : proto::DefineDomain::SHARED_STORAGE;
}

// An end of the move is about to undefine the domain, which may run without a definition.
Task<> Settlement::check_definition_lasts() {
  const auto loses_one = [&](const std::string& end) {
    const std::optional<Listing>& there = survey.of(end).listing;
    return end != keeper && there && fence_of(*there, uuid) != nullptr &&
           there->domains.contains(uuid) && !there->has_process_of(uuid);
  };
  for (const UnsettledMove& move : moves) {
    if (!loses_one(move.record.source()) && !loses_one(move.record.destination())) continue;
    proto::DefineDomain question;
    *question.mutable_definition() = move.record.domain().definition();
    question.mutable_saved()->set_persistent(true);
    question.mutable_award()->set_as_it_is(true);
    question.set_only_check(true);
    co_return co_await call_host(cluster, keeper, question);
  }
}

// A store that does not know a move may have the definition of an earlier one. An end that still
// has the domain has the move's own, and is about to undefine that.
Task<> Settlement::check_no_later_definition() {
  proto::DefineDomain question = order;
  question.mutable_award()->set_as_it_is(true);
  for (const UnsettledMove& move : moves) {
    const Names ends{move.record.source(), move.record.destination()};
    for (const std::string& end : ends) {
      if (move.kind == kUnknown && file_on(end, move.record) != nullptr)
        co_await call_host(cluster, end, question);
    }
  }
}

// Has the keeper try all that it will have to do.
Task<> Settlement::check_keeper() {
  const proto::GuestDefinition& domain = moves.back().record.domain().definition();
  proto::Verdict::Award& award = *order.mutable_award();
  award.set_as_it_is(has_latest_definition());
  if (award.as_it_is() && !request.disks().empty()) {
    throw Error(Error::kInvalid, "{} has the latest definition of {}; leave out --disk", keeper,
                name);
  }
  if (award.as_it_is()) co_await check_definition_lasts();
  *award.mutable_disks() = request.disks();
  proto::SavedDomain saved;
  const auto error = co_await try_await(saved_definition_of(cluster.ledger, domain), saved);
  const auto is_half_defined = [&](const UnsettledMove& move) {
    const proto::Verdict& verdict = move.record.domain();
    return verdict.keeper() == keeper && ledger::is_award_due(verdict) && verdict.award().defines();
  };
  // An arriving copy of a transient domain leaves no definition when it is ended.
  const bool is_transient = !error && !saved.persistent() && listing.has_process_of(uuid) &&
                            keeper != moves.back().record.source();
  // XML that was defined by hand lacks the autostart and the checkpoints. But a move that the store
  // has forgotten may have ended there long ago, and its owner may have removed them since.
  const auto may_have_ended_there = [&](const UnsettledMove& move) {
    const proto::MoveRecord& record = move.record;
    const Names named{record.source(), record.destination(), record.domain().keeper()};
    const bool has_lost_no_end =
        survey.of(record.source()).listing && survey.of(record.destination()).listing;
    return move.kind == kUnknown && (named.contains(keeper) || has_lost_no_end);
  };
  const bool is_by_hand = !error && holders.startable.contains(keeper) &&
                          std::ranges::none_of(moves, may_have_ended_there);
  award.set_defines(!award.as_it_is() &&
                    (is_by_hand || !listing.domains.contains(uuid) || is_transient ||
                     std::ranges::any_of(moves, is_half_defined)));
  if (error && (award.defines() || error->kind() == Error::kUnknown)) throw Error(*error);
  if (!error) *order.mutable_saved() = saved;
  *order.mutable_definition() = domain;
  order.mutable_definition()->set_name(name);
  order.set_only_check(true);
  order.set_state(state_to_require());
  co_await call_host(cluster, keeper, order);
  if (award.defines() && !listing.domains.contains(uuid)) co_await check_no_later_definition();
}

Task<> Settlement::write(std::string actor) {
  const ledger::Ledger& ledger = cluster.ledger;
  require_trusted_store(ledger);
  order.mutable_award()->set_id(random_id());
  etcd::Transaction verdicts;
  Names hosts{keeper};
  for (const auto& [kind, move, revision] : moves) {
    const bool only_waits = move.domain().wait().cause() == Wait::SEARCH &&
                            move.domain().keeper() == keeper && moves.size() == 1 &&
                            order.award().as_it_is();
    proto::MoveRecord next =
        only_waits ? ledger::cleared(move) : ledger::awarded(move, keeper, order.award());
    next.mutable_domain()->set_cleared_boot_id(value_at(boots, keeper));
    // The source's hook is told where it runs. But a destination that loses to a running domain
    // keeps a definition that has been edited, and its move would never end.
    const std::optional<Listing>& there = survey.of(move.destination()).listing;
    const bool runs_on =
        holders.running.contains(keeper) && keeper != move.source() &&
        (keeper == move.destination() || (there && fence_of(*there, uuid) == nullptr));
    if (holds_only_copy(keeper) || runs_on) next.mutable_domain()->set_is_shut_off(false);
    if (kind == kUncommitted) {
      ledger.stage(verdicts, move.guest(), revision, {.remove = true, .move = next});
    } else {
      ledger.moves.put(verdicts, ledger::move_name(move.id()), revision, next);
    }
    hosts.insert(next.domain().unsettled().begin(), next.domain().unsettled().end());
  }
  // An earlier release may have saved it under another name than the one that the keeper reads.
  if (order.award().defines()) {
    verdicts.writes[ledger::saved_domain_key(order.definition().libvirt())] =
        order.saved().SerializeAsString();
  }
  // A host that returns meanwhile registers its new boot before it reads a verdict.
  bool is_current = true;
  for (const std::string& host : hosts) {
    ledger.hosts.expect(verdicts, host, ledger.hosts.revision(host));
    is_current &= value_at(ledger.hosts.all(), host).record.boot_id() == value_at(boots, host);
  }
  const Event event{actor, "settle", name, moves.back().record.gang(),
                    (is_vouched_for ? "is to be resumed on " : "is to stay on ") + keeper};
  if (!is_current || !co_await cluster.term.write(std::move(verdicts), event))
    throw Error(Error::kUnknown, "the move of {} has just changed; try again", name);
  for (const UnsettledMove& move : moves)
    cluster.racks.request_reconcile(keeper, move.record.guest());
}

}  // namespace gangway::control
