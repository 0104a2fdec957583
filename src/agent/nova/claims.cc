#include "agent/nova/claims.h"

#include <spdlog/spdlog.h>

#include "base/pool.h"
#include "ledger/rules/domains.h"

namespace gangway::agent {
namespace {

using proto::NovaClaim;
using Change = proto::ChangeNovaClaim;

constexpr Duration kLifetime = 2min;  // without a word from a coordinator; it outlasts an election
constexpr Duration kTimeToGetReady = 1min;
constexpr Duration kLongestReply = 2s;
constexpr Duration kLookInterval = 20ms;  // for a move file that is about to be removed

bool is_decided(const NovaClaim& claim) { return claim.state() >= NovaClaim::MOVED; }

}  // namespace

NovaClaims::NovaClaims(Path directory, Host host)
    : directory_(std::move(directory)), host_(std::move(host)) {
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    const std::string uuid = file.path().filename();
    if (!ledger::is_uuid(uuid)) continue;
    Entry& entry = entries_[uuid] = {.lapses = now() + kLifetime, .may_have_been_used = true};
    if (entry.claim.ParseFromString(read_file(file)) && entry.claim.uuid() == uuid) continue;
    spdlog::error("{} is unreadable, so the ledger is asked for its outcome", file.path().string());
    entry.claim.Clear();
    entry.claim.set_uuid(uuid);
    entry.claim.set_guest(uuid);
    entry.claim.set_state(NovaClaim::READY);
    entry.is_withdrawn = true;
  }
}

NovaClaims::Entry* NovaClaims::find(const std::string& uuid) {
  const auto found = entries_.find(uuid);
  return found != entries_.end() ? &found->second : nullptr;
}

// A claim whose file was unreadable has no id, and may be of any migration.
NovaClaims::Entry* NovaClaims::find(const std::string& uuid, const std::string& migration) {
  Entry* entry = find(uuid);
  return entry && (entry->claim.migration() == migration || entry->claim.id() == 0) ? entry
                                                                                    : nullptr;
}

// Nova may start the domain once it knows the outcome, which libvirt refuses while it is fenced.
NovaClaims::State NovaClaims::state_of(const std::string& uuid, const Entry* entry) const {
  const State stored = entry != nullptr ? entry->claim.state() : NovaClaim::NONE;
  if (stored != NovaClaim::READY && !host_.has_move_file(uuid)) return stored;
  return entry != nullptr && entry->has_arrived ? NovaClaim::ARRIVED : NovaClaim::READY;
}

std::set<std::string> NovaClaims::guests() const {
  std::set<std::string> guests;
  for (const auto& [uuid, entry] : entries_) guests.insert(entry.claim.guest());
  return guests;
}

std::string NovaClaims::guest_of(const std::string& uuid) {
  const Entry* entry = find(uuid);
  return entry != nullptr ? entry->claim.guest() : "";
}

Task<> NovaClaims::store(NovaClaim claim) {
  co_await blocking().run(
      [&] { replace_file(directory_ / claim.uuid(), claim.SerializeAsString()); });
  Entry& entry = entries_[claim.uuid()];
  entry.lapses = now() + (claim.state() == NovaClaim::BOUND ? kTimeToGetReady : kLifetime);
  entry.claim = std::move(claim);
  changed_.notify();
}

Task<> NovaClaims::remove(std::string uuid) {
  co_await blocking().run([&] {
    std::filesystem::remove(directory_ / uuid);
    sync_directory(directory_);
  });
  entries_.erase(uuid);
  changed_.notify();
}

Task<> NovaClaims::decide(NovaClaim claim, bool has_moved) {
  claim.set_state(has_moved            ? NovaClaim::MOVED
                  : claim.is_aborted() ? NovaClaim::CANCELLED
                                       : NovaClaim::STAYED);
  claim.clear_source_xml();
  claim.clear_destination_xml();
  return store(std::move(claim));
}

// ---- For the coordinator

Task<NovaClaim> NovaClaims::change(Change request) {
  const std::string& uuid = request.claim().uuid();
  const auto own = [&] {
    Entry* entry = find(uuid);
    return entry != nullptr && entry->claim.id() == request.claim().id() ? entry : nullptr;
  };
  if (request.action() == Change::OPEN) co_await open(request.claim());
  if (Entry* entry = own()) {
    if (entry->claim.state() != NovaClaim::BOUND) entry->lapses = now() + kLifetime;
    entry->is_withdrawn |= request.action() >= Change::WITHDRAW;
    if (const auto use = entry->use.lock(); use && request.action() >= Change::CANCEL)
      use->cancel("Nova has ended its migration");
    co_await end_if_withdrawn(uuid);
  }
  if (request.action() == Change::RELEASE) {
    const Semaphore::Permit lock = co_await changing_.acquire();
    if (own() != nullptr && own()->claim.migration().empty()) co_await remove(uuid);
  }
  const auto state = [&] { return own() != nullptr ? own()->claim.state() : NovaClaim::NONE; };
  co_await changed_.until(
      [&] { return state() != request.claim().state() || state() == NovaClaim::NONE; },
      now() + kLongestReply);
  NovaClaim reply;
  reply.set_state(state());
  if (own() != nullptr) reply.set_migration(own()->claim.migration());
  co_return reply;
}

Task<> NovaClaims::open(NovaClaim claim) {
  if (!ledger::is_uuid(claim.uuid()) || claim.id() == 0)
    throw Error(Error::kInvalid, "a claim needs a UUID and an id");
  const Semaphore::Permit lock = co_await changing_.acquire();
  const Entry* earlier = find(claim.uuid());
  if (earlier != nullptr && earlier->claim.id() == claim.id()) co_return;
  if (host_.has_move_file(claim.uuid()) ||
      (earlier != nullptr && (!earlier->claim.migration().empty() || earlier->claim.id() == 0)))
    throw Error(Error::kConflict, "its host has not yet ended its last migration");
  if (busy_.contains(claim.uuid()))
    throw Error(Error::kConflict, "Nova is busy with it: its host is carrying out an order");
  claim.set_state(NovaClaim::OPEN);
  co_await store(claim);
  entries_[claim.uuid()] = {.claim = claim, .lapses = now() + kLifetime};
}

Task<> NovaClaims::end_lapsed(Time time) {
  std::vector<std::string> withdrawn;
  for (auto& [uuid, entry] : entries_) {
    entry.is_withdrawn |= time >= entry.lapses;
    if (entry.is_withdrawn || entry.claim.is_aborted()) withdrawn.push_back(uuid);
  }
  for (const std::string& uuid : withdrawn) {
    co_await try_await(end_if_withdrawn(uuid));
    const Semaphore::Permit lock = co_await changing_.acquire();
    const Entry* entry = find(uuid);
    if (entry != nullptr && is_decided(entry->claim) && entry->claim.migration().empty() &&
        time >= entry->lapses) {
      co_await remove(uuid);
    }
  }
}

// A claim that was taken may lack its outcome because somebody has removed the move file.
Task<> NovaClaims::end_if_withdrawn(std::string uuid) {
  const auto is_due = [&] {
    const Entry* entry = find(uuid);
    return entry != nullptr && (entry->is_withdrawn || entry->claim.is_aborted()) &&
           !is_decided(entry->claim) && entry->use.expired() && !host_.has_move_file(uuid);
  };
  if (!is_due()) co_return;
  const uint64_t id = find(uuid)->claim.id();
  const bool may_have_moved =
      find(uuid)->may_have_been_used && find(uuid)->claim.state() == NovaClaim::READY;
  proto::NovaKeeper keeper;
  if (may_have_moved) keeper = co_await host_.ask_ledger(uuid);
  const Semaphore::Permit lock = co_await changing_.acquire();
  if (!is_due() || find(uuid)->claim.id() != id || keeper.is_moving()) co_return;
  const bool has_moved = !keeper.moved_to().empty();
  // The store may have lost the migration. Without a claim, the driver looks for the guest itself.
  const bool is_unknown = may_have_moved && !has_moved && !keeper.is_migrating();
  co_await (is_unknown ? remove(uuid) : decide(find(uuid)->claim, has_moved));
}

// ---- For the driver

// The lock lets the driver find the file of each claim that was opened before this call.
Task<> NovaClaims::set_busy(std::set<std::string> uuids) {
  const Semaphore::Permit lock = co_await changing_.acquire();
  busy_ = std::move(uuids);
}

// A claim that has been withdrawn is bound too. Nova's own migration would ignore the cap.
Task<bool> NovaClaims::bind(std::string uuid, std::string migration, std::string nova_destination) {
  const Semaphore::Permit lock = co_await changing_.acquire();
  const Entry* entry = find(uuid);
  if (entry == nullptr || entry->claim.nova_destination() != nova_destination) co_return false;
  NovaClaim claim = entry->claim;
  if (!claim.migration().empty()) co_return claim.migration() == migration;
  claim.set_migration(migration);
  if (!is_decided(claim)) claim.set_state(NovaClaim::BOUND);
  co_await store(std::move(claim));
  co_return true;
}

Task<> NovaClaims::make_ready(std::string uuid, std::string migration, std::string source_xml,
                              std::string destination_xml) {
  const Semaphore::Permit lock = co_await changing_.acquire();
  const Entry* entry = find(uuid, migration);
  if (entry == nullptr || entry->claim.state() != NovaClaim::BOUND) co_return;
  NovaClaim claim = entry->claim;
  claim.set_state(NovaClaim::READY);
  claim.set_source_xml(std::move(source_xml));
  claim.set_destination_xml(std::move(destination_xml));
  co_await store(std::move(claim));
}

Task<NovaClaims::State> NovaClaims::wait(std::string uuid, std::string migration, State seen,
                                         Time deadline) {
  for (;;) {
    const Entry* entry = find(uuid, migration);
    State state = state_of(uuid, entry);
    if (state == NovaClaim::BOUND) state = NovaClaim::READY;
    if (state != seen || now() >= deadline) co_return state;
    const bool awaits_file = entry == nullptr || is_decided(entry->claim);
    co_await changed_.wait(awaits_file ? now() + kLookInterval : deadline);
  }
}

Task<> NovaClaims::abort(std::string uuid, std::string migration) {
  {
    const Semaphore::Permit lock = co_await changing_.acquire();
    const Entry* entry = find(uuid, migration);
    if (entry == nullptr || is_decided(entry->claim)) co_return;
    if (const auto use = entry->use.lock()) use->cancel("its migration was aborted through Nova");
    NovaClaim claim = entry->claim;
    claim.set_is_aborted(true);
    co_await store(std::move(claim));
  }
  co_await try_await(end_if_withdrawn(uuid));  // or else end_lapsed() does that
}

Task<> NovaClaims::end(std::string uuid, std::string migration) {
  const Semaphore::Permit lock = co_await changing_.acquire();
  Entry* entry = find(uuid, migration);
  if (entry == nullptr) co_return;
  if (entry->claim.state() != NovaClaim::READY) co_return co_await remove(uuid);
  entry->is_withdrawn = true;
  if (const auto use = entry->use.lock()) use->cancel("Nova has ended its migration");
  throw Error(Error::kConflict, "that migration has no outcome yet");
}

// ---- For a move

Task<std::shared_ptr<NovaClaims::Use>> NovaClaims::take(std::string uuid, std::string destination) {
  const Semaphore::Permit lock = co_await changing_.acquire();
  Entry* entry = find(uuid);
  if (entry == nullptr || entry->claim.state() != NovaClaim::READY || entry->is_withdrawn ||
      entry->claim.is_aborted() || entry->claim.destination() != destination ||
      !entry->use.expired()) {
    throw Error(Error::kConflict, "Nova has not prepared {} for it", destination);
  }
  auto use = std::make_shared<Use>();
  use->source_xml = entry->claim.source_xml();
  use->destination_xml = entry->claim.destination_xml();
  use->note_arrival = [this, uuid] {
    if (Entry* own = find(uuid)) own->has_arrived = true;
    changed_.notify();
  };
  entry->use = use;
  entry->may_have_been_used = true;
  co_return use;
}

Task<> NovaClaims::note_outcome(std::string uuid, bool has_moved) {
  const Semaphore::Permit lock = co_await changing_.acquire();
  const Entry* entry = find(uuid);
  if (entry != nullptr && entry->claim.state() == NovaClaim::READY)
    co_await decide(entry->claim, has_moved);
}

}  // namespace gangway::agent
