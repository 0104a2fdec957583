#include "control/settle/award.h"

#include "control/fleet/call_host.h"
#include "control/settle/keepers_files.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

proto::Verdict::Award order_for(const api::SettleVm& request, const Award& award) {
  proto::Verdict::Award order;
  order.set_as_it_is(award.as_it_is);
  order.set_defines(award.defines);
  *order.mutable_disks() = request.disks();
  return order;
}

const proto::GuestDefinition& domain_of(const Settlement& settlement) {
  return settlement.moves.back().record.domain().definition();
}

proto::DefineDomain trial_of(const Settlement& settlement, const Award& award) {
  proto::DefineDomain trial;
  *trial.mutable_award() = order_for(settlement.request, award);
  if (!settlement.why_not_saved) *trial.mutable_saved() = settlement.saved;
  // A store that does not know a move may have the definition of an earlier one.
  if (trial.has_saved() &&
      std::ranges::count(settlement.moves, SettleFacts::Move::kUnknown, &UnsettledMove::kind) != 0)
    trial.mutable_saved()->clear_saved_unix_ms();
  *trial.mutable_definition() = domain_of(settlement);
  trial.mutable_definition()->set_name(settlement.request.name());
  trial.set_only_check(true);
  trial.set_state(award.state == Award::kAnyStorage      ? proto::DefineDomain::ANY_STORAGE
                  : award.state == Award::kSharedStorage ? proto::DefineDomain::SHARED_STORAGE
                                                         : proto::DefineDomain::UNCHECKED);
  return trial;
}

// The host refuses this if it runs the domain without a definition.
proto::DefineDomain question_for_definition(const proto::GuestDefinition& domain) {
  proto::DefineDomain question;
  *question.mutable_definition() = domain;
  question.mutable_saved()->set_persistent(true);
  question.mutable_award()->set_as_it_is(true);
  question.set_only_check(true);
  return question;
}

// An end that is off may have the only definition. It must not count as the loser.
proto::MoveRecord ended_without_domain(const proto::MoveRecord& move, const std::string& keeper,
                                       proto::Verdict::Award order) {
  order.set_is_done(true);
  proto::MoveRecord ended = ledger::awarded(move, keeper, order);
  ended.mutable_domain()->clear_unsettled();
  ended.mutable_domain()->add_unsettled(keeper);
  return ended;
}

}  // namespace

void require_trusted_store(const ledger::Ledger& ledger) {
  if (ledger::is_disputed(ledger))
    throw Error(Error::kConflict, "hosts do not trust the store; see `gangway status`");
}

Task<> check_with_hosts(ClusterView& cluster, const Settlement& settlement, const Award& award) {
  const std::string& keeper = settlement.request.host();
  for (size_t i = 0; i < award.terms.size(); ++i) {
    const proto::GuestDefinition& domain = settlement.moves[i].record.domain().definition();
    if (const auto& end = award.terms[i].compare_files_with)
      co_await check_keepers_files(cluster, domain, keeper, *end);
    // The move may have ended before its destination had those files. It knows that itself of a
    // domain with local disks, since those come last.
    const proto::MoveRecord& move = settlement.moves[i].record;
    if (keeper == move.destination() && award.defines && !domain.libvirt().has_local_disks() &&
        std::ranges::any_of(domain.libvirt().needs(), is_carried))
      co_await check_keepers_files(cluster, domain, keeper, "");
    if (award.terms[i].takes_a_definition)
      co_await call_host(cluster, keeper, question_for_definition(domain));
  }
  if (settlement.is_one_of_all || award.ends_without_domain) co_return;
  proto::DefineDomain trial = trial_of(settlement, award);
  co_await call_host(cluster, keeper, trial);
  trial.mutable_award()->set_as_it_is(true);
  for (const Award::Terms& terms : award.terms) {
    for (const std::string& end : terms.may_have_later_definition)
      co_await call_host(cluster, end, trial);
  }
}

Task<> write_award(ClusterView& cluster, const Settlement& settlement, const Award& award) {
  const ledger::Ledger& ledger = cluster.ledger;
  const std::string &name = settlement.request.name(), &keeper = settlement.request.host();
  const auto& boots = settlement.survey.boots;
  require_trusted_store(ledger);
  proto::Verdict::Award order = order_for(settlement.request, award);
  order.set_id(random_id());
  etcd::Transaction verdicts;
  // A move is unknown only while its guest's record is not of it.
  for (const UnsettledMove& move : settlement.moves) {
    const std::string& guest = move.record.guest();
    if (move.kind == SettleFacts::Move::kUnknown)
      ledger.guests.expect(verdicts, guest, ledger.guests.revision(guest));
  }
  Names hosts{keeper};
  for (size_t i = 0; i < award.terms.size(); ++i) {
    const auto& [kind, move, revision] = settlement.moves[i];
    proto::MoveRecord next = award.ends_without_domain ? ended_without_domain(move, keeper, order)
                             : award.terms[i].only_ends_wait ? ledger::cleared(move)
                                                             : ledger::awarded(move, keeper, order);
    next.mutable_domain()->set_cleared_boot_id(value_at(boots, keeper));
    if (award.terms[i].may_run) next.mutable_domain()->set_is_shut_off(false);
    if (kind == SettleFacts::Move::kUncommitted) {
      ledger.stage(verdicts, move.guest(), revision, {.remove = true, .move = next});
    } else {
      ledger.moves.put(verdicts, ledger::move_name(move.id()), revision, next);
    }
    hosts.insert(next.domain().unsettled().begin(), next.domain().unsettled().end());
  }
  // An earlier release may have saved it under another name than the one that the keeper reads.
  if (award.defines) {
    verdicts.writes[ledger::saved_domain_key(domain_of(settlement).libvirt())] =
        settlement.saved.SerializeAsString();
  }
  // A host that returns meanwhile registers its new boot before it reads a verdict.
  bool is_current = true;
  for (const std::string& host : hosts) {
    ledger.hosts.expect(verdicts, host, ledger.hosts.revision(host));
    is_current &= value_at(ledger.hosts.readable(), host).record.boot_id() == value_at(boots, host);
  }
  const char* what = award.ends_without_domain ? "is on no host, and its move has ended on "
                     : award.resumes_on_word   ? "is to be resumed on "
                                               : "is to stay on ";
  const Event event{settlement.actor, "settle", name, settlement.moves.back().record.gang(),
                    what + keeper};
  if (!is_current || !co_await cluster.term.write(std::move(verdicts), event))
    throw Error(Error::kUnknown, "the move of {} has just changed; try again", name);
  for (const UnsettledMove& move : settlement.moves)
    cluster.racks.request_reconcile(keeper, move.record.guest());
}

}  // namespace gangway::control
