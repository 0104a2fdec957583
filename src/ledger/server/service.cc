#include "ledger/server/service.h"

#include "base/names.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/proofs.h"
#include "ledger/rules/uncommitted.h"
#include "ledger/rules/vault_keys.h"
#include "ledger/server/broken_promise.h"
#include "ledger/server/disputes.h"
#include "ledger/server/optimistic_update.h"

namespace gangway::ledger {
namespace {

constexpr size_t kMaxRecordBytes = 4 * kKiB;
constexpr int kMaxHolders = 16;  // of one image; each is a key in the handover's transaction

void check_size(const google::protobuf::MessageLite& request) {
  if (request.ByteSizeLong() <= kMaxRecordBytes) return;
  throw Error(Error::kInvalid, "a record may take at most {} bytes", kMaxRecordBytes);
}

// A rack hears of a cordon late, or from a coordinator that has been replaced. Only this check in
// the ledger ensures that nothing enters a rack or host after a drain has found it empty.
std::string cordoned_place(OptimisticUpdate& update, const Ledger& ledger,
                           const proto::Image& image, const net::Identity& caller) {
  if (image.hosts_size() + image.wanted_size() > kMaxHolders) {
    throw Error(Error::kInvalid, "an image may be on at most {} hosts", kMaxHolders);
  }
  std::set<std::string> places{caller.name, caller.rack};
  places.insert(image.hosts().begin(), image.hosts().end());
  places.insert(image.wanted().begin(), image.wanted().end());
  std::string cordoned;
  for (const std::string& place : places) {
    check_name("a host", place);
    if (update.read(ledger.places, place).record.cordoned()) cordoned = place;
  }
  return cordoned;
}

std::string rack_key(OptimisticUpdate& update, const Ledger& ledger, const std::string& gang,
                     const net::Identity& caller) {
  return derive_rack_key(update.read(ledger.drains, gang).record.vault_key(), caller.rack);
}

// Reads no more than this kind of change depends on, so that nothing else can make it fail.
RequestContext read_context(OptimisticUpdate& update, const Ledger& ledger,
                            const proto::ChangeGuest& change, const net::Identity& caller) {
  RequestContext context{.caller = caller.name, .caller_rack = caller.rack, .unix_ms = unix_ms()};
  if (change.has_hand_over() || change.has_synced() || change.has_image_lost() ||
      change.has_replica_status() || change.has_take_up()) {
    context.caller_boot_id = update.read(ledger.hosts, caller.name).record.boot_id();
  }
  if (const uint64_t move = change.has_open() ? change.open().id() : change.abort().id()) {
    context.move_decided = update.read(ledger.moves, move_name(move)).revision != 0;
  }
  if (change.has_hand_over()) {
    context.cordoned = cordoned_place(update, ledger, change.hand_over().image(), caller);
    context.rack_key = rack_key(update, ledger, change.hand_over().image().gang(), caller);
  }
  if (change.has_take_up()) {
    context.fresh_id = random_id();
    context.caller_guests = ledger.guests_of(caller.name).size();
  }
  if (change.has_open()) {
    context.term = update.read(ledger.elections, Ledger::kCoordinator).revision;
    check_name("a drain", change.open().gang());
    const auto drain = update.read(ledger.drains, change.open().gang());
    const auto is_callers = [&](auto& place) {
      return place == caller.name || place == caller.rack;
    };
    const proto::DrainRecord::Trial& trial = drain.record.trial();
    const bool is_trial = trial.guest() == change.guest() && trial.source() == caller.name;
    context.drain_running = (is_trial || std::ranges::any_of(drain.record.places(), is_callers)) &&
                            drain.record.state() == proto::DrainRecord::RUNNING;
    context.is_ordered = is_ordered(drain.record, change.guest(), caller.name, change.open());
  }
  return context;
}

// The hosts that an image names may read it, and its holders use its key for the whole log. So a
// handover may bring only an image that the caller wrote, and not even the guest's previous one.
void require_own_image(const proto::GuestRecord& before, const proto::GuestRecord& after,
                       const net::Identity& caller) {
  if (!after.has_uncommitted() || before.has_uncommitted()) return;
  const proto::Image& image = after.image();
  if (image.gang() == before.move().gang() && is_log_of(image.log(), image.gang(), caller.name)) {
    return;
  }
  throw Error(Error::kDenied, "that image is not in a log that {} writes for this drain",
              caller.name);
}

// Leaves of a record what this host needs, and may know. Any host may ask where a guest is, as a
// former owner must. It is told nothing else, but for whether that is the domain that it asks
// about.
void show_to(const std::string& host, proto::GuestRecord& record,
             const proto::ChangeGuest& request = {}) {
  hide_others_images(record, host);
  proto::GuestDefinition& definition = *record.mutable_definition();
  if (definition.has_libvirt()) definition.mutable_libvirt()->clear_needs();
  if (std::ranges::count(hosts_named_by(record), host) != 0) return;
  if (record.has_image()) {
    const std::string rack = record.image().rack();
    record.mutable_image()->Clear();
    record.mutable_image()->set_rack(rack);
  }
  const std::string& uuid = request.take_up().definition().libvirt().uuid();
  const bool knows_uuid = !uuid.empty() && uuid == definition.libvirt().uuid();
  definition.Clear();
  definition.set_name(request.guest());
  if (knows_uuid) definition.mutable_libvirt()->set_uuid(uuid);
}

// The reply, but for the revision of what this writes.
proto::Leader decide_election(OptimisticUpdate& update, const Ledger& ledger,
                              const proto::ElectLeader& request, const net::Identity& caller) {
  const auto leader = update.read(ledger.leaders, caller.rack);
  const auto takeover_notice = update.read(ledger.takeover_notices, caller.rack);
  proto::Leader reply;
  if (leader.revision != 0) *reply.mutable_record() = leader.record;
  reply.set_term(leader.revision);
  const bool taking = request.action() == proto::ElectLeader::TAKE;
  if (taking)
    reply.set_coordinator_term(update.read(ledger.elections, Ledger::kCoordinator).revision);
  if (leader.revision != request.term()) return reply;

  reply.set_takeover_notice(takeover_notice.revision);
  if (request.action() == proto::ElectLeader::GIVE_NOTICE) {
    proto::TakeoverNoticeRecord record;
    record.set_host(caller.name);
    if (takeover_notice.revision == 0)
      ledger.takeover_notices.put(update.transaction, caller.rack, 0, record);
  } else if (takeover_notice.revision != 0) {
    ledger.takeover_notices.erase(update.transaction, caller.rack, takeover_notice.revision);
  }
  if (taking) {
    reply.mutable_record()->set_host(caller.name);
    reply.mutable_record()->set_address(request.address());
    ledger.leaders.put(update.transaction, caller.rack, leader.revision, reply.record());
  }
  return reply;
}

}  // namespace

// Every call passes through here, so a store that lacks what the caller has seen neither answers it
// nor is changed by it.
template <typename Request, typename Reply>
Task<Reply> Service::answer(Task<Reply> (Service::*handler)(const Request&, const net::Identity&),
                            const Request& request, net::Call& call) {
  proto::CallTerms terms;
  if (!net::parse_from_peer(as_text(call.payload.span()), terms)) {
    throw Error(Error::kInvalid, "malformed terms");
  }
  const proto::StoreMark& mark = terms.mark();
  co_await ledger_.lineage.open();
  const uint64_t own_era = ledger_.lineage.own_era();
  const bool trusted =
      co_await check_mark(ledger_, call.caller(), mark, std::is_same_v<Request, proto::CheckIn>);
  if constexpr (std::is_same_v<Reply, proto::GuestReply> ||
                std::is_same_v<Reply, proto::HostAssignments>) {
    check_may_direct(ledger_, mark);
  }
  Reply reply;
  if (trusted) reply = co_await (this->*handler)(request, call.caller());
  if (ledger_.lineage.own_era() != own_era) throw Error(Error::kUnknown, "the store was replaced");
  proto::StoreStamp stamp = stamp_for(ledger_, call.caller().name, mark);
  stamp.set_disputed(!trusted);
  if (terms.max_reply_bytes() != 0 && reply.ByteSizeLong() > terms.max_reply_bytes()) {
    stamp.set_withheld_bytes(reply.ByteSizeLong());
    reply.Clear();
  }
  call.reply_payload = Buffer::copy_of(as_bytes(stamp.SerializeAsString()));
  co_return reply;
}

Service::Service(Ledger& ledger, net::Router& router) : ledger_(ledger) {
  const auto route = [&]<typename Request, typename Reply>(
                         Task<Reply> (Service::*handler)(const Request&, const net::Identity&)) {
    router.on<Request>(net::Allow::kHosts,
                       [this, handler](const Request& request, net::Call& call) {
                         return answer(handler, request, call);
                       });
  };
  route(&Service::change);
  route(&Service::record_stats);
  route(&Service::register_host);
  route(&Service::check_in);
  route(&Service::assignments);
  route(&Service::gang_access);
  route(&Service::vault_key);
  route(&Service::saved_domain);
  route(&Service::check_leftover);
  route(&Service::elect_leader);
}

Task<proto::GuestReply> Service::change(const proto::ChangeGuest& request,
                                        const net::Identity& caller) {
  check_name("a guest", request.guest());
  LifoLimiter& limiter =
      request.has_hand_over() || request.has_abort() ? decisions_ : other_changes_;
  const LifoLimiter::Permit permit = co_await limiter.acquire();
  proto::GuestReply reply;
  co_await OptimisticUpdate::run(ledger_.lineage, [&](OptimisticUpdate& update) {
    reply.Clear();
    const auto guest = update.read(ledger_.guests, request.guest());
    const RequestContext context = read_context(update, ledger_, request, caller);
    note_broken_promise(update, ledger_, request.checked().stats(), request.guest(),
                        request.checked().id(), caller.name);
    if (guest.revision == 0 && !request.has_take_up()) {
      if (const auto deleted = deleted_record(request, context)) *reply.mutable_record() = *deleted;
      return;
    }
    const Effect effect = guest.revision == 0 ? take_up(nullptr, request, context)
                                              : apply(guest.record, request, context);
    if (guest.revision == 0 && effect.empty()) return;
    if (guest.revision == 0) {
      const Revision mark = update.read(ledger_.take_ups, caller.name).revision;
      ledger_.take_ups.put(update.transaction, caller.name, mark, {});
    }
    if (effect.guest) require_own_image(guest.record, *effect.guest, caller);
    ledger_.stage(update.transaction, request.guest(), guest.revision, effect);
    if (!effect.remove) *reply.mutable_record() = effect.guest.value_or(guest.record);
    if ((request.has_open() || request.has_confirm()) && reply.record().has_move()) {
      reply.mutable_record()->mutable_move()->set_verify_full(is_promise_broken(update, ledger_));
    }
    if (request.has_open() && reply.record().has_move() && reply.record().owner() == caller.name) {
      proto::OpenedMove& move = *reply.mutable_record()->mutable_move();
      move.set_ticket_key(
          derive_ticket_key(update.read(ledger_.drains, move.gang()).record, move.destination()));
    }
  });
  if (reply.has_record()) show_to(caller.name, *reply.mutable_record(), request);
  co_return reply;
}

Task<proto::Done> Service::record_stats(const proto::ReportMoveStats& request,
                                        const net::Identity& caller) {
  check_size(request);
  const std::string name = move_name(request.id());
  co_await OptimisticUpdate::run(ledger_.lineage, [&](OptimisticUpdate& update) {
    auto move = update.read(ledger_.moves, name);
    if (move.revision == 0 || move.record.has_stats()) return;
    if (move.record.source() != caller.name) {
      throw Error(Error::kDenied, "{} was not the source of move {}", caller.name, name);
    }
    note_broken_promise(update, ledger_, request.stats(), move.record.guest(), request.id(),
                        caller.name);
    *move.record.mutable_stats() = request.stats();
    ledger_.moves.put(update.transaction, name, move.revision, move.record);
  });
  co_return proto::Done();
}

Task<proto::Registration> Service::register_host(const proto::RegisterHost& request,
                                                 const net::Identity& caller) {
  check_size(request);
  if (request.host().name() != caller.name || request.host().rack() != caller.rack) {
    throw Error(Error::kDenied, "the certificate of {} in {} cannot register {} in {}", caller.name,
                caller.rack, request.host().name(), request.host().rack());
  }
  Stored<proto::HostRecord> host;
  const Revision written =
      co_await OptimisticUpdate::run(ledger_.lineage, [&](OptimisticUpdate& update) {
        host = update.read(ledger_.hosts, caller.name);
        if (host.revision != request.revision()) return;
        host.record = request.host();
        ledger_.hosts.put(update.transaction, caller.name, host.revision, host.record);
      });
  proto::Registration reply;
  *reply.mutable_host() = host.record;
  reply.set_revision(std::max(written, host.revision));
  co_return reply;
}

Task<proto::Registration> Service::check_in(const proto::CheckIn&, const net::Identity& caller) {
  co_await ledger_.cache.reach(1);
  proto::Registration reply;
  if (const proto::HostRecord* host = ledger_.hosts.find(caller.name))
    *reply.mutable_host() = *host;
  reply.set_revision(ledger_.hosts.revision(caller.name));
  co_return reply;
}

Task<proto::HostAssignments> Service::assignments(const proto::ListAssignments& request,
                                                  const net::Identity& caller) {
  co_await ledger_.cache.catch_up();
  proto::HostAssignments reply;
  std::set<std::string> holders;
  for (const std::string& name : ledger_.guests_of(caller.name)) {
    proto::GuestRecord& guest = *reply.add_guests() = *ledger_.guests.find(name);
    show_to(caller.name, guest);
    for (const proto::Image* image : images_of(guest)) {
      holders.insert(image->hosts().begin(), image->hosts().end());
      holders.insert(image->wanted().begin(), image->wanted().end());
    }
  }
  holders.erase(caller.name);
  for (const std::string& name : holders) {
    if (const proto::HostRecord* host = ledger_.hosts.find(name)) *reply.add_hosts() = *host;
  }
  for (const auto& [id, drain] : ledger_.drains.all()) {
    if (drain.record.state() != proto::DrainRecord::FINISHED) reply.add_open_gangs(id);
  }
  // A host deletes logs only if the store says that their drain has finished, and only if the list
  // of its images is complete.
  const bool is_complete = ledger_.unreadable_record_about(caller.name).empty();
  for (const std::string& gang : request.gangs()) {
    if (!is_complete ||
        (ledger_.drains.find(gang) == nullptr && ledger_.retired.find(gang) == nullptr)) {
      reply.add_open_gangs(gang);
    }
  }
  co_return reply;
}

Task<proto::GangAccess> Service::gang_access(const proto::CheckGang& request,
                                             const net::Identity& caller) {
  co_await ledger_.cache.catch_up();
  proto::GangAccess reply;
  const proto::DrainRecord* drain = ledger_.drains.find(request.gang());
  if (drain == nullptr || drain->state() == proto::DrainRecord::FINISHED) co_return reply;
  *reply.mutable_gang() = drain->gang();
  for (const auto& [name, stored] : ledger_.hosts.all()) {
    if (stored.record.rack() != caller.rack) continue;
    proto::GangAccess::Host& host = *reply.add_hosts();
    host.set_name(name);
    host.set_address(stored.record.address());
    const proto::PlaceRecord* place = ledger_.places.find(name);
    host.set_cordoned(place != nullptr && place->cordoned());
    for (const std::string& guest : ledger_.guests_of(name)) {
      permit_fetches(*ledger_.guests.find(guest), request.gang(), host);
    }
    if (name != caller.name && !host.dedup_domains().empty())
      host.set_ticket_key(derive_ticket_key(*drain, name));
  }
  co_return reply;
}

// A drain's key never changes, so a cache that has it can answer while the store is unreachable.
Task<proto::VaultKey> Service::vault_key(const proto::GetVaultKey& request,
                                         const net::Identity& caller) {
  if (ledger_.drains.find(request.gang()) == nullptr) co_await ledger_.cache.catch_up();
  const proto::DrainRecord* drain = ledger_.drains.find(request.gang());
  if (drain == nullptr || drain->state() == proto::DrainRecord::FINISHED) {
    throw Error(Error::kDenied, "drain {:.64} is not open", request.gang());
  }
  if (drain->vault_key().empty()) {
    throw Error(Error::kDenied,
                "drain {} was started before vaults were encrypted; cancel it and drain again",
                request.gang());
  }
  proto::VaultKey reply;
  reply.set_rack_key(derive_rack_key(drain->vault_key(), caller.rack));
  co_return reply;
}

Task<proto::Leader> Service::elect_leader(const proto::ElectLeader& request,
                                          const net::Identity& caller) {
  using proto::ElectLeader;
  check_size(request);
  const bool may_be_stale = request.action() == ElectLeader::LOOK;
  const std::string& rack = may_be_stale && !request.rack().empty() ? request.rack() : caller.rack;
  proto::Leader reply;
  if (may_be_stale || request.action() == ElectLeader::CONFIRM) {
    co_await (may_be_stale ? ledger_.cache.reach(1) : ledger_.cache.catch_up());
    if (const proto::LeaderRecord* record = ledger_.leaders.find(rack))
      *reply.mutable_record() = *record;
    reply.set_term(ledger_.leaders.revision(rack));
    if (may_be_stale || ledger_.takeover_notices.find(rack) == nullptr) co_return reply;
  }
  const Revision written = co_await OptimisticUpdate::run(
      ledger_.lineage,
      [&](OptimisticUpdate& update) { reply = decide_election(update, ledger_, request, caller); });
  if (written != 0 && request.action() == ElectLeader::TAKE) reply.set_term(written);
  if (written != 0 && request.action() == ElectLeader::GIVE_NOTICE)
    reply.set_takeover_notice(written);
  co_return reply;
}

}  // namespace gangway::ledger
