#include "control/nova/migration.h"

#include "control/fleet/holders.h"
#include "ledger/server/nova_keeper.h"

namespace gangway::control {
namespace {

using proto::NovaClaim;
using Change = proto::ChangeNovaClaim;

constexpr Duration kHostTimeout = 15s;
constexpr size_t kBytesToSource = 4 * kKiB;  // a handshake and some calls, which the cap counts
constexpr Duration kRequestLifetime = 30s;   // on its way to Nova
// Each look costs Nova two calls. The source's news needs none.
constexpr Duration kLookWhilePreparing = 2s;
constexpr Duration kLookWhileReady = 10s;
constexpr Duration kRest = 500ms;
constexpr Duration kFinishAgain = 5s;
constexpr Duration kTimeToMend = 45s;
constexpr Duration kConductorsTime = 2min;  // as in the driver's records.py
constexpr Duration kOldAge = 10min;

bool is_off(const ClusterView& cluster, const std::string& host) {
  const auto& hosts = cluster.ledger.hosts;
  const bool is_forgotten = hosts.find(host) == nullptr && !hosts.unreadable().contains(host);
  return is_forgotten || cluster.fencing.is_known_off(host);
}

// Any driver can mend the records. Until one has, the instance cannot even be evacuated.
std::string finisher(const ClusterView& cluster, const std::string& destination) {
  if (!is_off(cluster, destination)) return destination;
  std::vector<std::string> able;
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    if (cluster.racks.live(host) && !cluster.inventory.listing(host).nova.host().empty())
      able.push_back(host);
  }
  return able.empty() ? destination : able[random_id() % able.size()];
}

}  // namespace

bool NovaMigration::is_wanted() const {
  return !facts_.is_withdrawn && facts_.claim != NovaClaim::NONE && facts_.claim < NovaClaim::MOVED;
}

bool NovaMigration::is_allocated_after(Time time) const {
  return ready_at_ > time && (is_wanted() || facts_.claim == NovaClaim::MOVED);
}

std::string NovaMigration::awaited() const {
  if (!error_.empty()) return fmt::format("an answer ({})", error_);
  if (is_ready()) return fmt::format("{} to move it", record.source());
  if (is_wanted()) return "Nova to prepare " + record.destination();
  if (facts_.may_run_although_deleted)
    return fmt::format("nova-compute on {} to end it, since it has been deleted", keeper());
  if (first_finish_)
    return fmt::format("nova-compute on {} to end its migration", record.destination());
  return fmt::format("nova-compute on {} to end its migration{}", record.source(),
                     cluster_.racks.unreachable(record.source())
                         ? "; if that host has lost power, run `gangway host confirm-off`"
                         : "");
}

// ---- Asking

Task<NovaMigration::Refusal> NovaMigration::ask_and_follow() {
  bool is_stored = false;
  if (const auto error = co_await try_await(store_record(), is_stored))
    refusal_ = {Refusal::kTheMoment, error->what()};
  if (!is_stored) co_return refusal_;
  if (const auto error = co_await try_await(ask())) {
    const bool is_of_host = error->kind() == Error::kInvalid;
    refusal_ = {is_of_host ? Refusal::kTheDestination : Refusal::kTheMoment, error->what()};
    if (now() >= request_lost_at_) withdraw();
  }
  co_return co_await follow();
}

Task<bool> NovaMigration::store_record() {
  std::optional<nova::Server> server;
  std::vector<nova::Migration> earlier;
  TaskGroup both;
  both.start([&]() -> Task<> { server = co_await cloud_.server(uuid); });
  both.start([&]() -> Task<> { earlier = co_await cloud_.live_migrations(uuid); });
  co_await both.join();
  if (std::string reason = why_nova_keeps(server, record.nova_source()); !reason.empty()) {
    refusal_ = {Refusal::kTheGuest, std::move(reason)};
    co_return false;
  }
  if (!server->task.empty())
    throw Error(Error::kConflict, "Nova is busy with it: {}", server->task);
  if (facts_.is_withdrawn) co_return false;
  proto::NovaMigration stored = record;
  if (!earlier.empty()) stored.set_after(earlier[0].id);
  for (const std::string& name : cluster_.records.moves_of(record.drain())) {
    const proto::MoveRecord& move = *cluster_.ledger.moves.find(name);
    if (move.guest() == record.guest()) stored.add_earlier_moves(move.id());
  }
  const auto& table = cluster_.ledger.nova;
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    if (table.find(uuid) == nullptr || table.find(uuid)->was_aborted())
      table.put(transaction, uuid, table.revision(uuid), stored);
    return {};
  });
  co_return value_at(table.readable(), uuid).record.claim() == record.claim();
}

Task<> NovaMigration::ask() {
  request_lost_at_ = Time::min();
  proto::AnnounceCall calls;
  calls.set_bytes(kBytesToSource);
  co_await cluster_.racks.ask<proto::Done>(cluster_.records.rack_of(record.source()), calls,
                                           kHostTimeout);
  co_await tell_source(Change::OPEN, /*waits=*/false);
  if (!is_wanted() || cluster_.term.over()) co_return;
  const auto error = co_await try_await(cloud_.migrate(uuid, record.nova_destination()));
  if (error && error->kind() == Error::kUnknown) request_lost_at_ = now() + kRequestLifetime;
  if (error) throw Error(*error);
  next_look_ = now() + kLookWhilePreparing;
}

// ---- Following

Task<NovaMigration::Refusal> NovaMigration::follow() {
  if (request_lost_at_ == Time()) request_lost_at_ = now() + kRequestLifetime;  // a predecessor's
  for (bool is_closed = false; !is_closed && !cluster_.term.over();) {
    const auto error = co_await try_await(take_a_step(), is_closed);
    const std::string text = error ? excerpt(error->what()) : "";
    if (std::exchange(error_, text) != text && error && !cluster_.term.over())
      spdlog::warn("following its migration in Nova: {}: guest={}", text, record.guest());
    if (error) co_await sleep(kRest);
  }
  co_return refusal_;
}

Task<bool> NovaMigration::take_a_step() {
  const proto::NovaMigration stored = cluster_.ledger.nova.at(uuid).record;
  if (stored.claim() != record.claim() || stored.was_aborted()) co_return true;
  const proto::DrainRecord* drain = cluster_.ledger.drains.find(record.drain());
  if (drain == nullptr || drain->state() != proto::DrainRecord::RUNNING) withdraw();

  const auto before = facts_.claim;
  const auto silence = co_await try_await(tell_source(
      facts_.is_withdrawn ? Change::WITHDRAW : Change::RENEW, /*waits=*/now() < next_look_));
  if (silence) facts_.claim.reset();
  const bool has_claim = !silence && facts_.claim != NovaClaim::NONE;
  if (has_claim && now() < next_look_) co_return false;
  if (!has_claim && before == facts_.claim)
    co_await sleep(std::clamp<Duration>((now() - began) / 30, kRest, kFinishAgain));

  co_await look_at_nova();
  next_look_ = now() + (is_ready() ? kLookWhileReady : kLookWhilePreparing);
  co_await find_guest(/*is_source_silent=*/silence.has_value());
  facts_.is_conductor_overdue = now() > began + kConductorsTime;
  facts_.is_old = now() > began + kOldAge;
  facts_.has_asked_to_finish = first_finish_.has_value();
  facts_.has_tried_to_mend = first_finish_ && now() > *first_finish_ + kTimeToMend;
  const NovaStep step = next_step(record, facts_);
  if (step == NovaStep::kEndGuest) co_await have_guest_ended();
  if (step == NovaStep::kWait || step == NovaStep::kEndGuest) co_return false;
  if (refusal_.of == Refusal::kNothing && !facts_.is_withdrawn && ready_at_ == Time::max() &&
      !facts_.has_moved && !facts_.is_source_off && facts_.server && facts_.migration &&
      facts_.migration->status != "cancelled") {
    std::string cause;
    co_await try_await(cloud_.why_migration_failed(uuid), cause);
    refusal_ = {Refusal::kTheDestination,
                fmt::format("Nova has failed to prepare its migration: {}",
                            cause.empty() ? "see `openstack server event list`" : cause)};
  }
  withdraw();
  next_look_ = now();
  if (step == NovaStep::kCancel) co_await tell_source(Change::CANCEL, /*waits=*/true);
  if (step == NovaStep::kRelease) co_await tell_source(Change::RELEASE, /*waits=*/false);
  if (step == NovaStep::kFinish) co_await have_destination_finish();
  if (step == NovaStep::kClose) co_await close();
  co_return step == NovaStep::kClose;
}

template <typename Reply, typename Request>
Task<Reply> NovaMigration::call(std::string host, Request request) {
  const proto::HostRecord* found = cluster_.ledger.hosts.find(host);
  if (found == nullptr || cluster_.racks.unreachable(host))
    throw Error(Error::kUnknown, "{} is unreachable", host);
  const auto connection = co_await cluster_.network.shared(host, found->address());
  co_return co_await connection->template call<Reply>(request, kHostTimeout);
}

Task<> NovaMigration::tell_source(Change::Action action, bool waits) {
  Change change;
  change.set_action(action);
  NovaClaim& claim = *change.mutable_claim();
  claim.set_id(record.claim());
  claim.set_uuid(uuid);
  if (waits) claim.set_state(facts_.claim.value_or(NovaClaim::NONE));
  if (action == Change::OPEN) {
    claim.set_guest(record.guest());
    claim.set_destination(record.destination());
    claim.set_nova_destination(record.nova_destination());
  }
  const auto reply = co_await call<NovaClaim>(record.source(), change);
  facts_.is_bound = !reply.migration().empty();
  if (facts_.is_bound) bound_ = reply.migration();
  if (std::exchange(facts_.claim, reply.state()) == reply.state()) co_return;
  spdlog::debug("its claim on Nova is {}: guest={}", NovaClaim::State_Name(reply.state()),
                record.guest());
  if (reply.state() == NovaClaim::READY) ready_at_ = std::min(ready_at_, now());
  if (ready_at_ != Time::max() && !is_wanted()) withdraw();
  cluster_.term.wake();
}

// The migration is read last, so it is not older than the instance's state.
Task<> NovaMigration::look_at_nova() {
  facts_.may_be_on_its_way = now() < request_lost_at_;
  facts_.server = co_await cloud_.server(uuid);
  auto all = co_await cloud_.live_migrations(uuid);
  if (all.empty()) {
    co_await cloud_.require_cell_of(record.nova_source());
    all = co_await cloud_.live_migrations(uuid);
  }
  const int64_t after = cluster_.ledger.nova.at(uuid).record.after();
  const auto own = std::ranges::find_if(all, [&](const nova::Migration& each) {
    if (!bound_.empty()) return each.uuid == bound_;
    return each.id > after && each.source == record.nova_source();
  });
  facts_.migration = own != all.end() ? std::optional(*own) : std::nullopt;
  facts_.has_stranded_share = false;
  if (own != all.end() && own->has_ended() && !own->is_scheduled)
    facts_.has_stranded_share = co_await cloud_.has_allocations(own->uuid);
}

Task<> NovaMigration::find_guest(bool is_source_silent) {
  co_await cluster_.ledger.cache.catch_up();
  const proto::NovaKeeper known =
      ledger::keeper_of(cluster_.ledger, cluster_.ledger.nova.at(uuid).record);
  facts_.is_moving = known.is_moving();
  facts_.has_moved = !known.moved_to().empty();
  facts_.is_source_off = is_source_silent && is_off(cluster_, record.source());
  facts_.may_run_although_deleted = false;
  if (facts_.is_moving) co_return;
  // An accepted store may have lost the move. A source that lives knows that by itself.
  if (!known.has_verdict() && !facts_.has_moved && facts_.is_source_off &&
      !is_off(cluster_, record.destination())) {
    const auto listing = (co_await ask_host(cluster_, record.destination())).listing;
    facts_.is_moving = !listing || fence_of(*listing, uuid) != nullptr;
    facts_.has_moved = !facts_.is_moving && listing->domains.contains(uuid);
  }
  if (facts_.is_moving || (facts_.server && facts_.server->status != "SOFT_DELETED") ||
      is_off(cluster_, keeper())) {
    co_return;
  }
  const auto listing = (co_await ask_host(cluster_, keeper())).listing;
  facts_.may_run_although_deleted = !listing || listing->has_process_of(uuid);
}

Task<> NovaMigration::have_guest_ended() {
  proto::FinishNovaMigration request;
  request.set_uuid(uuid);
  request.set_is_deleted(true);
  co_await call<proto::Done>(keeper(), request);
}

Task<> NovaMigration::have_destination_finish() {
  proto::NovaMigration stored = cluster_.ledger.nova.at(uuid).record;
  if (stored.has_moved() != facts_.has_moved) {
    stored.set_has_moved(facts_.has_moved);
    co_await change_record(stored);
  }
  if (now() < next_finish_) co_return;
  proto::FinishNovaMigration request;
  request.set_uuid(uuid);
  request.set_migration(facts_.migration->uuid);
  request.set_has_moved(facts_.has_moved);
  const std::string host = finisher(cluster_, record.destination());
  if (const auto error = co_await try_await(call<proto::Done>(host, request)))
    throw Error(error->kind(), "having {} finish it: {}", host, error->what());
  if (!first_finish_) first_finish_ = now();
  next_finish_ = now() + kFinishAgain;
}

Task<> NovaMigration::close() {
  const std::string status = facts_.migration ? facts_.migration->status : "";
  std::optional<proto::NovaMigration> kept;
  std::string notice;
  if (facts_.server && facts_.has_moved && status != "completed") {
    notice = fmt::format(
        "it has moved, but Nova has that migration as {}; check its ports and "
        "its volumes",
        status);
  } else if (facts_.server && status == "cancelled") {
    kept.emplace(record).set_was_aborted(true);
  }
  return change_record(std::move(kept), std::move(notice));
}

Task<> NovaMigration::change_record(std::optional<proto::NovaMigration> changed,
                                    std::string notice) {
  const auto& table = cluster_.ledger.nova;
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    if (value_at(table.readable(), uuid).record.claim() != record.claim()) return {};
    changed ? table.put(transaction, uuid, table.revision(uuid), *changed)
            : table.erase(transaction, uuid, table.revision(uuid));
    if (notice.empty()) return {};
    return Event{
        .kind = "notice", .subject = record.guest(), .drain = record.drain(), .text = notice};
  });
}

}  // namespace gangway::control
