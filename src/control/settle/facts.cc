#include "control/settle/facts.h"

#include "control/places/cordons.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/upgrade.h"

namespace gangway::control {
namespace {

using Host = SettleFacts::Host;
using Move = SettleFacts::Move;
using Wait = proto::Verdict::Wait;

Host facts_of(const HostAnswer& answer, const std::string& uuid) {
  if (!answer.listing) return {answer.kind == HostAnswer::kOff ? Host::kOff : Host::kUnheard};
  const Listing& listing = *answer.listing;
  Host host{Host::kListed};
  if (listing.domains.contains(uuid))
    host.copy = listing.has_process_of(uuid) ? Host::kHasProcess : Host::kShutOff;
  if (const proto::Inventory::Fence* file = fence_of(listing, uuid))
    host.file = {file->move(),       file->destination(),     file->runs(),
                 file->never_ran(),  file->has_local_disks(), file->is_shut_off(),
                 file->lacks_disks()};
  return host;
}

Move::EarlierAward award_in(const proto::Verdict& verdict) {
  if (!verdict.has_award()) return Move::kNoAward;
  if (!verdict.award().defines()) return Move::kAwarded;
  return ledger::is_award_due(verdict) ? Move::kIsDefining : Move::kHasDefined;
}

Move facts_of(const UnsettledMove& move) {
  const proto::MoveRecord& record = move.record;
  const proto::Verdict& verdict = record.domain();
  return {.kind = move.kind,
          .id = record.id(),
          .source = record.source(),
          .destination = record.destination(),
          .is_of_upgrade = ledger::is_of_upgrade(record),
          .outcome = record.outcome() == proto::MoveRecord::COMMITTED ? Move::kCommitted
                     : record.outcome() == proto::MoveRecord::ABORTED ? Move::kAborted
                                                                      : Move::kLost,
          .keeper = verdict.keeper(),
          .is_shut_off = verdict.is_shut_off(),
          .is_returned = ledger::is_returned(record),
          .awaits_search = verdict.wait().cause() == Wait::SEARCH,
          .award = award_in(verdict),
          .disks_host = verdict.disks_host()};
}

SettleFacts::Settled facts_of(const proto::Verdict& last, const api::SettleVm& request) {
  const auto was_awarded = [&disks = last.award().disks()](const auto& named) {
    return disks.contains(named.first) && disks.at(named.first) == named.second;
  };
  return {last.keeper(), std::ranges::all_of(request.disks(), was_awarded)};
}

bool may_go_down(const Records& records, const std::string& host, const std::string& actor) try {
  return !why_others_may_switch_off(records, host, actor).empty();
} catch (const Error&) {
  return true;  // a record is unreadable. If that matters, error_of() names it
}

}  // namespace

Task<SettleSurvey> survey_to_settle(ClusterView& cluster) {
  SettleSurvey survey;
  for (const auto& [host, stored] : cluster.ledger.hosts.readable())
    survey.boots[host] = stored.record.boot_id();
  survey.began_at = cluster.ledger.cache.revision();
  survey.hosts = co_await survey_fleet(cluster);
  co_return survey;
}

SettleFacts gather_facts(const ClusterView& cluster, const Settlement& settlement) {
  const api::SettleVm& request = settlement.request;
  const std::string& uuid = settlement.uuid;
  SettleFacts facts;
  facts.request = {.keeper = request.host(),
                   .paused = settlement.paused,
                   .names_disks = !request.disks().empty(),
                   .ignores_silent_hosts = request.ignore_silent_hosts(),
                   .accepts_state = request.accept_state(),
                   .accepts_old_disks = request.accept_old_disks(),
                   .is_one_of_all = settlement.is_one_of_all};
  const Names just_left = holders_of(uuid, settlement.survey.hosts).just_left;
  for (const auto& [name, answer] : settlement.survey.hosts.answers) {
    Host& host = facts.hosts[name] = facts_of(answer, uuid);
    host.has_just_left = just_left.contains(name);
  }
  for (const UnsettledMove& move : settlement.moves) {
    const std::string& former = facts.moves.emplace_back(facts_of(move)).keeper;
    if (settlement.survey.hosts.of(former).listing)
      facts.hosts[former].is_tidying_up = is_tidying_up(cluster.records, former, uuid);
  }
  if (const proto::MoveRecord* last = cluster.ledger.last_move_of(uuid))
    facts.settled = facts_of(last->domain(), request);
  if (!settlement.why_not_saved)
    facts.saved =
        settlement.saved.persistent() ? SettleFacts::kPersistent : SettleFacts::kTransient;
  facts.is_moving = !cluster.records.moving_as(uuid).empty();
  facts.awaits_former_hosts = cluster.ledger.awaits_former_hosts();
  facts.keeper_may_go_down = may_go_down(cluster.records, request.host(), settlement.actor);
  return facts;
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

}  // namespace gangway::control
