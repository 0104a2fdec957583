#include "agent/domains/inventory.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/utf8.h"
#include "disks/custody.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/huge_pages.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;

// For what has no event: a snapshot, a change of autostart, or a libvirtd that hangs.
constexpr Duration kListInterval = 4s;
// A domain's needs also depend on its storage, which has no events. A reading costs about a dozen
// calls to each of the two, so an old one is repeated only for somebody who asks.
constexpr Duration kReadInterval = 1min;
constexpr Duration kReadPatience = 1s;      // one slow domain must not hold up the whole answer
constexpr Duration kWhileArriving = 500ms;  // the end of an incoming job has no event
constexpr Duration kDepartureMemory = 30s;  // longer than any question takes to get here
constexpr Duration kSilence = 1s;
constexpr Duration kBetweenLooks = 20ms;  // events come in bursts

constexpr char kNameIsNotUtf8[] = "its name is not UTF-8; shut it off, and `virsh domrename` it";

// Such a domain gets no instance. That would look for its files by a name that is not its own.
bool has_repaired_name(const proto::GuestDefinition& definition) {
  return definition.libvirt().obstacle() == kNameIsNotUtf8;
}

// One domain's sick file must not hide the others. Whoever acts on that domain looks again.
void unless_a_file_fails(const std::function<void()>& look) try {
  look();
} catch (const std::runtime_error& error) {
  spdlog::debug("listing domains: {}", error.what());
}

proto::LibvirtDomain names_of(const DomainHost::Listed& listed) {
  proto::LibvirtDomain domain;
  domain.set_uuid(listed.uuid);
  domain.set_name(listed.name);
  return domain;
}

void set_digest(DomainHost::Description& found) {
  constexpr size_t kRoomForDigestAndName = 96;
  proto::LibvirtDomain& domain = *found.definition.mutable_libvirt();
  // Any text that is not UTF-8 would spoil the whole inventory.
  for (const std::string& need : domain.needs()) {
    if (as_utf8(need) == need) continue;
    domain.set_obstacle(fmt::format("a file's name is not UTF-8, near `{:.200}`; rename that file",
                                    as_utf8(need.substr(need.rfind('/') + 1))));
  }
  const bool has_valid_name = as_utf8(domain.name()) == domain.name();
  if (repair_utf8(found.definition) && domain.obstacle().empty())
    domain.set_obstacle("a file's name is not UTF-8; rename that file");
  if (found.definition.ByteSizeLong() + kRoomForDigestAndName > ledger::kMaxDefinitionBytes) {
    domain.clear_needs();
    domain.clear_seen();
    domain.set_obstacle("it has too many files to list; shorten its disks' backing chains");
  }
  if (found.saved.ByteSizeLong() > ledger::kMaxSavedBytes)
    domain.set_obstacle("its definition is too long for the store; shorten its metadata");
  if (!has_valid_name) domain.set_obstacle(kNameIsNotUtf8);
  found.definition.set_name(ledger::guest_name(domain));
  // A running guest's disks grow.
  proto::GuestDefinition lasting = found.definition;
  for (auto& file : *lasting.mutable_libvirt()->mutable_local_files()) file.clear_allocated_bytes();
  for (std::string& need : *lasting.mutable_libvirt()->mutable_needs()) {
    constexpr std::string_view kBeforeBytes = "carried write ";
    if (need.starts_with(kBeforeBytes)) need.erase(0, need.find(' ', kBeforeBytes.size()));
  }
  domain.set_digest(page::hash_text(lasting.SerializeAsString() + found.saved.SerializeAsString()));
}

// Whether a LocalGuest of the one would have the same size, and share its pages alike.
bool is_tracked_alike(const proto::GuestDefinition& a, const proto::GuestDefinition& b) {
  return a.memory_bytes() == b.memory_bytes() && a.tenant() == b.tenant() &&
         a.isolated() == b.isolated() && a.libvirt().manager() == b.libvirt().manager();
}

}  // namespace

Task<> Inventory::run(std::function<void(uint64_t)> publish) {
  publish_ = std::move(publish);
  co_await libvirt_.peek([this](DomainHost& host) {
    host.watch([this](const std::string& uuid) {
      asio::post(loop(), [this, uuid] { note_changed(uuid); });
    });
  });
  for (bool failing = false;; co_await sleep(kBetweenLooks)) {
    is_look_wanted_ = false;
    const auto error = co_await try_await(look(Old::kKeep));
    if (error) publish_(current().digest() ^ 2);  // so the coordinator asks, and hears the error
    if (std::exchange(failing, error.has_value()) != failing)
      error ? spdlog::warn("{}", error->what()) : spdlog::info("libvirtd answers again");
    const bool is_any_arriving = std::ranges::any_of(entries_, [&](const auto& entry) {
      return entry.second.listed.motion == Motion::kArriving && !claimed_.contains(entry.first);
    });
    co_await changed_.until([&] { return is_look_wanted_; },
                            now() + (is_any_arriving ? kWhileArriving : kListInterval));
  }
}

void Inventory::note_changed(const std::string& uuid) {
  check_on_loop();
  if (!uuid.empty()) seen_at_[uuid] = now();  // it may come and go between two lists
  for (auto& [its_uuid, entry] : entries_) {
    if (uuid.empty() || uuid == its_uuid) entry.next_reading = Time::min();
  }
  if (claimed_.contains(uuid)) return;  // libvirtd has enough to do in a pause
  is_look_wanted_ = true;
  changed_.notify();
}

Task<proto::Inventory> Inventory::look(Old old) {
  co_await list();
  std::set<std::string> due;
  for (const auto& [uuid, entry] : entries_) {
    const Motion motion = entry.listed.motion;
    if (motion == Motion::kShutOff || motion == Motion::kArriving) continue;
    const bool is_settling = entry.definition && files_.find(uuid) != nullptr;
    const bool is_due =
        old == Old::kKeep ? entry.next_reading == Time::min() : now() >= entry.next_reading;
    if (is_due && !is_settling) due.insert(uuid);
  }
  for (const auto& instance : guests_.all()) {
    const std::string& uuid = instance->definition().libvirt().uuid();
    if (!uuid.empty() && files_.find(uuid) == nullptr && !instance->vmm().is_alive())
      due.insert(uuid);
  }
  for (const std::string& uuid : due) {
    if (!claimed_.contains(uuid) && reading_.insert(uuid).second)
      spawn("reading a domain", read(uuid));
  }
  co_await changed_.until([&] { return reading_.empty(); }, now() + kReadPatience);
  co_await measure_pools();
  proto::Inventory inventory = current();
  publish_(inventory.digest());
  co_return inventory;
}

Task<> Inventory::list() {
  const Semaphore::Permit permit = co_await listing_.acquire();
  silent_since_ = std::min(silent_since_, now());
  std::map<std::string, std::pair<DomainHost::Listed, DomainHost::Stamp>> found;
  std::vector<std::pair<proto::MoveFile, Path>> arrivals;
  for (const auto& [uuid, file] : files_.all()) {
    if (!claimed_.contains(uuid) && file.move() != 0 && file.instance() == file.move())
      arrivals.emplace_back(file, guests_.directory_of(InstanceId{file.instance()}));
  }
  std::set<MoveId> never_ran, lack_disks, may_start;
  co_await libvirt_.run([&](DomainHost& host) {
    for (const DomainHost::Listed& each : host.list()) {
      found[each.uuid].first = each;
      unless_a_file_fails([&] { found[each.uuid].second = host.stamp_of(names_of(each)); });
    }
    for (const auto& [file, directory] : arrivals) {
      const MoveId move{file.move()};
      const DomainHost::State state = host.state_of(file.guest().libvirt(), directory);
      if (state.never_ran) never_ran.insert(move);
      if (state.may_start) may_start.insert(move);
      const disks::Custody copies(host.disk_directories(), file.move(), file.guest().libvirt());
      unless_a_file_fails([&] {
        if (copies.is_torn()) lack_disks.insert(move);
      });
    }
  });
  never_ran_ = std::move(never_ran);
  may_start_ = std::move(may_start);
  lack_disks_ = std::move(lack_disks);
  silent_since_ = Time::max();
  for (const auto& [uuid, entry] : entries_) seen_at_[uuid] = now();
  std::erase_if(seen_at_, [](const auto& seen) { return now() > seen.second + kDepartureMemory; });
  std::erase_if(entries_, [&](const auto& entry) { return !found.contains(entry.first); });
  for (const auto& [uuid, each] : found) {
    Entry& entry = entries_[uuid];
    const auto& [listed, stamp] = each;
    if (listed.motion == Motion::kShutOff || listed.motion == Motion::kArriving) entry = {};
    entry.listed = listed;
    if (stamp != entry.stamp) entry.next_reading = Time::min();
  }
}

Task<> Inventory::read(std::string uuid) {
  const Time began = now();
  const auto steps = [&]() -> Task<> {
    const Semaphore::Permit permit = co_await describing_.acquire();
    // The Settler looks after the instance of a domain that has a move file.
    const bool is_fenced = files_.find(uuid) != nullptr;
    if (!is_fenced) co_await forget_if_ended(uuid);
    const auto found = co_await describe(uuid);
    if (found && !is_fenced && !has_repaired_name(found->definition))
      co_await track(found->definition);
  };
  const auto error = co_await try_await(steps());
  if (const auto found = entries_.find(uuid); found != entries_.end()) {
    Entry& entry = found->second;
    const std::string text = error ? error->what() : "";
    const bool is_repeated = std::exchange(entry.last_error, text) == text;
    if (error && !is_repeated) spdlog::warn("the domain {}: {}", uuid, text);
    if (error && is_repeated && entry.definition && !guests_.domain(uuid))
      entry.definition->mutable_libvirt()->set_obstacle(text);
    // An event may have come meanwhile.
    is_look_wanted_ |= !error && entry.definition && entry.next_reading == Time::min();
    if (error) entry.next_reading = Time::min();
  }
  reading_.erase(uuid);
  changed_.notify();
  if (now() - began >= kReadPatience) publish_(current().digest());
}

Task<std::optional<Inventory::Description>> Inventory::describe(std::string uuid) {
  if (entries_.contains(uuid)) entries_[uuid].next_reading = now() + kReadInterval;
  auto found = co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
  if (found) {
    found->definition.set_name(ledger::guest_name(found->definition.libvirt()));
    if (amend) amend(found->definition);
    set_digest(*found);
  }
  if (const auto entry = entries_.find(uuid); entry != entries_.end()) {
    entry->second.definition = found ? std::optional(found->definition) : std::nullopt;
    if (found) entry->second.stamp = found->stamp;
    if (found) entry->second.boot_disks = found->boot_disks;
    if (!found) entry->second.next_reading = Time::min();
  }
  co_return found;
}

Task<> Inventory::forget_if_ended(std::string uuid) {
  co_await guests_.adopt_rest(uuid);
  const auto instance = guests_.domain(uuid);
  if (instance && !instance->vmm().is_alive()) co_await guests_.forget(instance);
}

Task<> Inventory::track(proto::GuestDefinition definition) {
  auto instance = guests_.domain(definition.libvirt().uuid());
  if (instance && !instance->vmm().is_held() &&
      !is_tracked_alike(instance->definition(), definition))
    co_await guests_.forget(std::exchange(instance, nullptr));
  if (!instance)
    instance = co_await guests_.create(definition, InstanceId{random_id()}, guest::Start::kFound);
  if (instance->vmm().is_held()) {
    // An administrator has removed its move file, and so has taken the decision on themselves.
    const bool runs = motion_of(definition.libvirt().uuid()) == Motion::kRuns;
    co_await libvirt_.run([&](DomainHost&) {
      runs ? instance->vmm().resume() : instance->vmm().leave_to_administrator();
    });
    if (!runs) co_return;
  }
  // Another manager's domain is only listed. Its tenant is not known, so it lends no pages.
  if ((definition.libvirt().manager().empty() || ledger::has_driver(definition)) &&
      instance->pause() != guest::LocalGuest::Pause::kNone)
    instance->note_running();
}

// Other programs, such as a switch, take huge pages too. So the domains' share is what they have
// and what is free. While one is arriving, it is unknown whether it has its pages yet.
Task<> Inventory::measure_pools() {
  PagePools pools = co_await libvirt_.peek([](DomainHost& host) { return host.free_pools(); });
  for (const auto& [uuid, entry] : entries_) {
    if (entry.definition) {
      pools.add(ledger::huge_pages_of(*entry.definition), +1);
    } else if (entry.listed.motion != Motion::kShutOff && !pools_.bytes.empty()) {
      co_return;
    }
  }
  if (claimed_.empty() || pools_.bytes.empty()) pools_ = std::move(pools);
}

proto::Inventory Inventory::current() const {
  proto::Inventory inventory;
  for (const auto& [uuid, entry] : entries_) {
    proto::Inventory::Domain& domain = *inventory.add_domains();
    proto::GuestDefinition& definition = *domain.mutable_definition();
    if (entry.definition) {
      definition = *entry.definition;
      domain.set_state(proto::Inventory::Domain::ACTIVE);
      if (entry.boot_disks.digest() != 0) *domain.mutable_disks() = entry.boot_disks;
      continue;
    }
    if (entry.listed.motion != Motion::kShutOff) {
      domain.set_state(proto::Inventory::Domain::ARRIVING);
      if (const auto instance = guests_.domain(uuid)) definition = instance->definition();
    }
    *definition.mutable_libvirt() = names_of(entry.listed);
    repair_utf8(definition);
    definition.set_name(ledger::guest_name(definition.libvirt()));
  }
  for (const auto& [uuid, file] : files_.all()) {
    const auto instance = guests_.domain(uuid);
    // A source reads its local disks again, which may take hours. Its paused copy must not pass for
    // the guest meanwhile.
    const bool has_spare = file.instance() != file.move() &&
                           file.guest().libvirt().has_local_disks() && instance &&
                           instance->vmm().is_held();
    if (claimed_.contains(uuid) && !has_spare) continue;
    if (may_start_.contains(MoveId{file.move()})) continue;  // that file is no fence
    proto::Inventory::Fence& fence = *inventory.add_fences();
    fence.set_move(file.move());
    fence.set_guest(file.guest().name());
    fence.set_uuid(uuid);
    fence.set_source(file.source());
    fence.set_destination(file.destination());
    fence.set_has_local_disks(file.guest().libvirt().has_local_disks());
    fence.set_is_shut_off(file.guest().libvirt().is_shut_off());
    const Motion motion =
        entries_.contains(uuid) ? entries_.at(uuid).listed.motion : Motion::kShutOff;
    fence.set_never_ran(never_ran_.contains(MoveId{file.move()}));
    fence.set_lacks_disks(lack_disks_.contains(MoveId{file.move()}));
    // An arrival is finished only after its handover. It is then the guest, even if a daemon has
    // died before it ended its hold.
    const bool was_handed_over = file.instance() == file.move() && !fence.never_ran();
    fence.set_runs(motion == Motion::kRuns || (motion > Motion::kRuns && instance &&
                                               (was_handed_over || !instance->vmm().is_held())));
    if (const auto doubt = doubts_.find(MoveId{file.move()}); doubt != doubts_.end())
      fence.set_doubt(doubt->second);
  }
  for (const auto& [page_bytes, bytes] : pools_.bytes) {
    proto::Inventory::Pool& pool = *inventory.add_pools();
    pool.set_page_bytes(page_bytes);
    pool.set_bytes(std::max<int64_t>(bytes, 0));
  }
  if (!nova.host().empty()) *inventory.mutable_nova() = nova;
  inventory.set_digest(page::hash_text(inventory.SerializeAsString()) | 1);
  for (const auto& [uuid, at] : seen_at_) {
    if (!entries_.contains(uuid)) (*inventory.mutable_left_ms_ago())[uuid] = (now() - at) / 1ms;
  }
  return inventory;
}

std::vector<std::string> Inventory::uuids() const {
  std::vector<std::string> uuids(claimed_.begin(), claimed_.end());
  std::ranges::copy(std::views::keys(entries_), std::back_inserter(uuids));
  std::ranges::copy(std::views::keys(files_.all()), std::back_inserter(uuids));
  return uuids;
}

std::optional<Inventory::Motion> Inventory::motion_of(const std::string& uuid) const {
  if (now() - kSilence >= silent_since_) return std::nullopt;
  const auto entry = entries_.find(uuid);
  return entry != entries_.end() ? entry->second.listed.motion : Motion::kShutOff;
}

Task<Inventory::Claim> Inventory::claim(std::string uuid) {
  if (!claimed_.insert(uuid).second)
    throw Error(Error::kConflict, "this host is moving the same domain under another name");
  Claim claim(nullptr, [this, uuid](void*) {
    claimed_.erase(uuid);
    note_changed(uuid);
  });
  co_await changed_.until([&] { return !reading_.contains(uuid); });
  co_return claim;
}

Task<Inventory::Description> Inventory::describe_to_leave(std::string uuid) {
  co_await forget_if_ended(uuid);
  // QEMU frees an unplugged DIMM some time after libvirt has dropped it.
  if (const auto instance = guests_.domain(uuid); instance && !instance->vmm().is_held()) {
    if (co_await blocking().run([&] { return instance->vmm().has_other_memory(); }))
      co_await guests_.forget(instance);
  }
  auto found = co_await describe(uuid);
  if (!found) throw Error(Error::kNotFound, "the guest is not running on this host");
  if (has_repaired_name(found->definition)) throw Error(Error::kConflict, "{}", kNameIsNotUtf8);
  co_await track(found->definition);
  co_return std::move(*found);
}

Task<Inventory::Description> Inventory::describe_shut_off(std::string uuid) {
  auto found =
      co_await libvirt_.run([&](DomainHost& host) { return host.describe_shut_off(uuid); });
  if (!found) throw Error(Error::kNotFound, "it is no longer shut off there");
  found->definition.set_name(ledger::guest_name(found->definition.libvirt()));
  set_digest(*found);
  co_return std::move(*found);
}

}  // namespace gangway::agent
