#include "control/requests/settle.h"

#include "base/names.h"
#include "control/requests/domain_api.h"
#include "control/requests/saved_domains.h"
#include "control/requests/unsettled_moves.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/upgrade.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using enum UnsettledMove::Kind;
using Wait = proto::Verdict::Wait;
using Moves = std::vector<UnsettledMove>;
using Boots = std::map<std::string, std::string>;  // by host

constexpr Duration kKeeperTimeout = 30s;
constexpr Duration kTidyingTimeout = 10s;
constexpr Duration kSurveyInterval = 500ms;
constexpr size_t kMaxRequestBytes = 32 * kKiB;  // its disks go into a record

Boots boots_of(const ledger::Ledger& ledger) {
  Boots boots;
  for (const auto& [host, stored] : ledger.hosts.all()) boots[host] = stored.record.boot_id();
  return boots;
}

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

// Whether the host is about to undefine, resume or release the domain, by an earlier verdict.
bool is_tidying_up(const Records& records, const std::string& host, const std::string& uuid) {
  return std::ranges::any_of(unsettled_on(records, host, uuid), [&](const proto::MoveRecord* move) {
    const proto::Verdict& verdict = move->domain();
    if (verdict.keeper() != host) return !ledger::awaits_keeper(*move);
    const bool says_it_waits =
        verdict.wait().cause() != Wait::NONE && !verdict.wait().boot_id().empty();
    return !says_it_waits && !ledger::is_award_due(verdict);
  });
}

// A source lists no move file while its daemon still runs the move. But its copy is only a spare.
Holders holders_but_spares(const std::string& uuid, const HostSurvey& survey, const Moves& moves) {
  Holders holders = holders_of(uuid, survey);
  for (const UnsettledMove& move : moves) {
    const std::optional<Listing>& listing = survey.of(move.record.source()).listing;
    if (move.kind == kUncommitted && listing && fence_of(*listing, uuid) == nullptr)
      holders = holders.without({move.record.source()});
  }
  return holders;
}

// One domain, as one survey shows it. The keeper has answered.
struct Settlement {
  bool holds_only_copy() const;
  bool has_latest_definition() const;
  bool may_have_run_it_last(const UnsettledMove& move) const;
  void check_former_keepers() const;
  void check_no_rival() const;
  Task<> check_storage();
  Task<> check_state();
  Task<> check_definition_lasts();
  Task<> check_keeper();
  Task<> write(std::string actor);

  ClusterView& cluster;
  const api::SettleVm& request;
  const HostSurvey& survey;
  const Boots& boots;  // from before the survey
  const std::string uuid;
  const Moves moves;  // at least one
  const std::string& name = request.name();
  const std::string& keeper = request.host();
  const Listing& listing = *survey.of(keeper).listing;
  const Holders holders = holders_but_spares(uuid, survey, moves);
  proto::DefineDomain order{};
};

// Whether the keeper is a source that has paused the guest, which has not run anywhere since.
bool Settlement::holds_only_copy() const {
  const auto has_not_arrived = [&](const UnsettledMove& move) {
    const proto::Verdict& verdict = move.record.domain();
    // An earlier request has found that, and the keeper has yet to resume the guest.
    if (verdict.has_award() && verdict.keeper() == keeper && !verdict.is_shut_off()) return true;
    const std::optional<Listing>& there = survey.of(move.record.destination()).listing;
    const auto *own = fence_of(listing, uuid), *other = there ? fence_of(*there, uuid) : nullptr;
    return move.kind == kUnknown && move.record.source() == keeper && own != nullptr &&
           other != nullptr && other->move() == own->move() && other->never_ran();
  };
  return listing.has_process_of(uuid) && std::ranges::any_of(moves, has_not_arrived);
}

bool Settlement::has_latest_definition() const {
  if (holders.running.contains(keeper) || holds_only_copy()) return true;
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
      if (!survey.answers.contains(host)) continue;  // it has been forgotten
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
  const Holders others = holders.without({keeper});
  // `virsh migrate` leaves a definition behind. That is no rival of the host that runs the domain,
  // or had it.
  const bool stays = holders.running.contains(keeper) || holds_only_copy() ||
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

// The same path may lead to other files there. The move has checked that for its own ends, and an
// administrator who has defined the domain on a host vouches for that one.
Task<> Settlement::check_storage() {
  if (listing.domains.contains(uuid)) co_return;
  for (const UnsettledMove& move : moves) {
    const auto& stored = move.record.domain().definition().libvirt().needs();
    if (stored.empty() || keeper == move.record.source() || keeper == move.record.destination())
      continue;
    const std::vector<std::string> needs(stored.begin(), stored.end());
    const auto unmet = co_await cluster.libvirt.ask_host(keeper, needs, kKeeperTimeout);
    if (!unmet) throw Error(Error::kConflict, "{} has not said whether it has the storage", keeper);
    for (const std::string& why : *unmet) {
      if (!why.empty())
        throw Error(Error::kConflict, "{} cannot be settled: {} {}", name, keeper, why);
    }
  }
}

bool Settlement::may_have_run_it_last(const UnsettledMove& move) const {
  const proto::MoveRecord& record = move.record;
  if (keeper == record.source() || keeper == record.domain().keeper()) return true;
  if (keeper == record.destination())
    return move.kind == kUnknown || record.handed_over_unix_ms() != 0;
  // An older store does not know of the move that has taken it on from there.
  return move.kind == kUnknown && survey.of(record.source()).listing &&
         survey.of(record.destination()).listing;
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

// `virsh migrate` leaves a TPM's state and firmware variables behind with the definition.
Task<> Settlement::check_state() {
  const auto may_be_latest = std::bind_front(&Settlement::may_have_run_it_last, this);
  if (!listing.domains.contains(uuid) || has_latest_definition() ||
      std::ranges::any_of(moves, may_be_latest))
    co_return;
  const std::vector needs{"stateless " + uuid, "vacant " + uuid};
  const auto unmet = co_await cluster.libvirt.ask_host(keeper, needs, kKeeperTimeout);
  if (!unmet) throw Error(Error::kConflict, "{} does not answer", keeper);
  // A definition that would have kept the move away has been made since, to do without that state.
  const auto went_there = [&](const auto& move) { return move.record.destination() == keeper; };
  const bool is_new = !unmet->back().empty() && std::ranges::any_of(moves, went_there);
  if (unmet->front().empty() || is_new) co_return;
  throw Error(Error::kConflict,
              "{} {}, which may be older than the guest's. Wait for the host that ran {} last. Or "
              "move that away, settle the domain, and put the state that it is to have there "
              "before you start it",
              keeper, unmet->front(), name);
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
  // The paused copy of a transient domain leaves no definition when it is ended.
  const bool is_transient = !error && !saved.persistent() && listing.has_process_of(uuid);
  // XML that was defined by hand lacks the autostart and the checkpoints. But a move that the store
  // has forgotten may have ended there long ago, and its owner may have removed them since.
  const auto may_have_ended_there = [&](const UnsettledMove& move) {
    return move.kind == kUnknown && may_have_run_it_last(move);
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
  co_await call_host(cluster, keeper, order);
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
    if (holds_only_copy()) next.mutable_domain()->set_is_shut_off(false);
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
  const Event event{actor, "settle", name, moves.back().record.gang(), "is to stay on " + keeper};
  if (!is_current || !co_await cluster.term.write(std::move(verdicts), event))
    throw Error(Error::kUnknown, "the move of {} has just changed; try again", name);
  for (const UnsettledMove& move : moves)
    cluster.racks.request_reconcile(keeper, move.record.guest());
}

// For a domain whose moves all stand. Only one that was transient, and has been returned, still
// lacks something: a definition. For any other the request must be a repeated one.
Moves reopen_last_move(const ClusterView& cluster, const api::SettleVm& request,
                       const std::string& uuid, bool is_listed) {
  const std::string& name = request.name();
  const proto::MoveRecord* last = cluster.ledger.last_move_of(uuid);
  if (!cluster.records.moving_as(uuid).empty())
    throw Error(Error::kConflict, "{} is still moving; `gangway vm list` says what it waits for",
                name);
  if (last == nullptr)
    throw Error(Error::kNotFound, "no move of a domain {} is unsettled; see `gangway vm list`",
                name);
  const proto::Verdict& verdict = last->domain();
  if (verdict.keeper() != request.host()) {
    throw Error(Error::kConflict,
                "the last move of {} has left it with {}; if that host is gone, see `gangway vm "
                "definition --help`",
                name, verdict.keeper());
  }
  if (ledger::is_returned(*last) && verdict.definition().libvirt().is_transient())
    return {{kDecided, *last, cluster.ledger.moves.revision(ledger::move_name(last->id()))}};
  if (!is_listed) {
    throw Error(
        Error::kNotFound,
        "no move of {} is unsettled, and {} does not list it; see `gangway vm definition --help`",
        name, request.host());
  }
  for (const auto& [target, file] : request.disks()) {
    if (verdict.award().disks().contains(target) && verdict.award().disks().at(target) == file)
      continue;
    throw Error(Error::kInvalid, "{} already has {}; change its disks there with `virsh edit`",
                request.host(), name);
  }
  return {};
}

// The only host that an administrator can mean, or empty.
std::string plain_keeper(const Moves& moves, const std::string& uuid, const HostSurvey& survey) {
  const Names running = holders_of(uuid, survey).running;
  if (!running.empty()) return *running.begin();
  const proto::MoveRecord& move = moves[0].record;
  const std::optional<Listing>& listing = survey.of(move.source()).listing;
  const bool is_alone = moves.size() == 1 && ledger::is_of_upgrade(move) && listing &&
                        listing->domains.contains(uuid);
  return is_alone ? move.source() : "";
}

}  // namespace

Task<api::SettledVm> settle_domain(ClusterView& cluster, api::SettleVm request, std::string actor) {
  const std::string& name = request.name();
  const std::string& keeper = request.host();
  check_name("a guest", name);
  if (request.ByteSizeLong() > kMaxRequestBytes)
    throw Error(Error::kInvalid, "the disks may take at most {}", format_bytes(kMaxRequestBytes));
  if (!cluster.records.has_libvirt(keeper))
    throw Error(Error::kNotFound, "there is no host {:.64} with libvirt", keeper);
  require_trusted_store(cluster.ledger);

  Boots boots;
  HostSurvey survey;
  std::string uuid;
  for (const Time deadline = now() + kTidyingTimeout;; co_await sleep(kSurveyInterval)) {
    boots = boots_of(cluster.ledger);
    const Names before = cluster.ledger.unsettled_moves_of(keeper);
    survey = co_await survey_fleet(cluster);
    if (const HostAnswer& answer = survey.of(keeper); !answer.listing) {
      throw Error(Error::kConflict, "{}",
                  answer.kind == HostAnswer::kFailed ? why_unknown(keeper, answer)
                                                     : keeper + " does not answer");
    }
    uuid = uuid_to_settle(cluster, name);
    const bool is_ready = !is_tidying_up(cluster.records, keeper, uuid);
    const bool is_calm = before == cluster.ledger.unsettled_moves_of(keeper) &&
                         holders_of(uuid, survey).just_left.empty();
    if (is_ready && (is_calm || now() >= deadline)) break;
    if (now() >= deadline)
      throw Error(Error::kConflict, "{} has not settled {}; see its log, and try again", keeper,
                  name);
  }

  Moves moves = find_unsettled(cluster, survey)[uuid];
  if (moves.empty())
    moves =
        reopen_last_move(cluster, request, uuid, survey.of(keeper).listing->domains.contains(uuid));
  if (!moves.empty()) {
    Settlement settlement{cluster, request, survey, boots, uuid, moves};
    settlement.check_former_keepers();
    settlement.check_no_rival();
    co_await settlement.check_storage();
    co_await settlement.check_state();
    co_await settlement.check_keeper();
    co_await settlement.write(actor);
  }
  const auto is_done = [&] { return unsettled_on(cluster.records, keeper, uuid).empty(); };
  const bool has_settled = co_await cluster.term.until(is_done, kKeeperTimeout);
  const HostAnswer after = co_await ask_host(cluster, keeper);
  if (!has_settled || !after.listing || !after.listing->domains.contains(uuid)) {
    throw Error(Error::kUnknown,
                "{} is given to {}, which has not yet said that it has it; see `gangway vm list`",
                name, keeper);
  }
  api::SettledVm reply;
  reply.set_uuid(uuid);
  reply.set_active(after.listing->has_process_of(uuid));
  co_return reply;
}

Task<api::SettledVms> settle_unknown_moves(ClusterView& cluster, api::SettleAllVms all,
                                           std::string actor) {
  require_trusted_store(cluster.ledger);
  const Boots boots = boots_of(cluster.ledger);
  const HostSurvey survey = co_await survey_fleet(cluster);
  api::SettledVms reply;
  std::map<std::string, std::string> awaited;  // by UUID: the guest
  for (const auto& [uuid, moves] : find_unsettled(cluster, survey)) {
    if (std::ranges::count(moves, kUnknown, &UnsettledMove::kind) == 0) continue;
    const proto::GuestDefinition& domain = moves[0].record.domain().definition();
    const bool is_taken =
        reply.hosts().contains(domain.name()) || reply.refused().contains(domain.name());
    api::SettleVm request;
    request.set_name(is_taken ? ledger::unique_name(domain.libvirt()) : domain.name());
    request.set_host(plain_keeper(moves, uuid, survey));
    request.set_ignore_silent_hosts(all.ignore_silent_hosts());
    try {
      if (request.host().empty()) {
        throw Error(Error::kConflict, "it runs nowhere; run `gangway vm settle {} --on HOST`",
                    request.name());
      }
      Settlement settlement{cluster, request, survey, boots, uuid, moves};
      settlement.check_former_keepers();
      settlement.check_no_rival();
      co_await settlement.check_definition_lasts();
      settlement.order.mutable_award()->set_as_it_is(true);
      co_await settlement.write(actor);
      (*reply.mutable_hosts())[request.name()] = request.host();
      awaited[uuid] = request.name();
    } catch (const Error& error) {
      if (cluster.term.over()) throw;
      (*reply.mutable_refused())[request.name()] = error.what();
    }
  }
  const auto are_done = [&] {
    std::erase_if(awaited, [&](const auto& each) {
      return unsettled_on(cluster.records, reply.hosts().at(each.second), each.first).empty();
    });
    return awaited.empty();
  };
  co_await cluster.term.until(are_done, kKeeperTimeout);
  for (const auto& [uuid, name] : awaited) {
    (*reply.mutable_refused())[name] = fmt::format(
        "it is given to {}, which has not finished; see `gangway vm list`", reply.hosts().at(name));
    reply.mutable_hosts()->erase(name);
  }
  co_return reply;
}

}  // namespace gangway::control
