#include "agent/domains/watcher.h"

#include <spdlog/spdlog.h>

#include "agent/domains/rules.h"
#include "base/names.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;
using proto::GuestRecord;

// A change is lost with its host if the ledger has not heard of it.
constexpr Duration kChangeInterval = 100ms;
constexpr Duration kListInterval = 500ms;
// For a domain's XML, which costs libvirtd far more than a list does. A moving domain is read at
// each list.
constexpr Duration kReadInterval = 5s;
constexpr Duration kLateCalls = 1min;

Task<> guard_early(const DomainNotes& notes, std::string uuid, std::string boot_id) {
  co_await blocking().run([&] { notes.guard_early(uuid, boot_id); });
}

}  // namespace

Task<> DomainWatcher::run() {
  spawn("watching libvirt's files", notice_changes());
  for (Duration wait = kListInterval; !is_registered_; wait = kReadInterval) {
    co_await registered_.until([&] { return is_registered_; }, now() + wait);
    if (!is_registered_) co_await try_await(watch_unregistered());
  }
  bool failing = false;
  for (Time next_reminder = now();; co_await sleep(kListInterval)) {
    for (const auto& instance : guests_.all()) {
      if (instance->definition().has_libvirt() && !instance->vmm().is_alive()) {
        reconcile_soon_(instance->name());
      }
    }
    if (now() >= next_reminder) {
      next_reminder = now() + kReadInterval;
      co_await keep_guard();
      for (const auto& [uuid, note] : std::map(notes_.all())) {
        if (!guests_.domain(uuid)) reconcile_soon_(note.guest());
      }
      for (const auto& [uuid, guest] : std::map(reconciler_.left_arrivals())) {
        if (!guests_.domain(uuid)) reconcile_soon_(guest);
      }
    }
    const auto error = co_await try_await(look());
    if (std::exchange(failing, error.has_value()) == failing) continue;
    error ? spdlog::warn("{}", error->what()) : spdlog::info("libvirtd answers again");
  }
}

void DomainWatcher::on_registered() {
  is_registered_ = true;
  registered_.notify();
}

// A daemon that starts on a host which is cut off may stay so for long.
Task<> DomainWatcher::watch_unregistered() {
  co_await keep_guard();
  for (const auto& instance : guests_.all()) {
    const std::string uuid = instance->definition().libvirt().uuid();
    if (uuid.empty() || !is_settled(*instance) || is_registered_) continue;
    const auto found = co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
    if (!found) continue;
    co_await learn_what_was_published(*instance, *found);
    marks_.note_described(*instance, *found);
  }
  co_await marks_.look_for_successors();
}

// An earlier daemon has published the domain, or its source has.
Task<> DomainWatcher::learn_what_was_published(const guest::LocalGuest& instance,
                                               const DomainHost::Description& found) {
  if (marks_.knows(instance)) co_return;
  const DomainNotes::Stamp known =
      co_await blocking().run([&] { return notes_.stamp(found.definition.libvirt().uuid()); });
  if (known.instance != instance.instance() || marks_.knows(instance)) co_return;
  marks_.note_earlier(instance, found, known.stamp);
}

// It goes on while libvirtd does not answer, since a change may then have to be marked.
Task<> DomainWatcher::notice_changes() {
  uint64_t activity = 0;
  for (Time next;; co_await sleep(kChangeInterval)) {
    marks_.step();
    const auto instances = guests_.all();
    if (instances.empty()) continue;
    const auto stamps = co_await libvirt_.peek([&](DomainHost& host) {
      std::map<std::string, DomainHost::Stamps> found;
      const uint64_t before = std::exchange(activity, host.activity());
      if (activity == before && now() < next) return found;
      next = now() + kListInterval;
      for (const auto& instance : instances) {
        const proto::LibvirtDomain& domain = instance->definition().libvirt();
        if (!domain.uuid().empty()) found[domain.uuid()] = host.stamps_of_active(domain);
      }
      return found;
    });
    for (const auto& [uuid, current] : stamps) {
      const auto instance = guests_.domain(uuid);
      if (!instance || !is_settled(*instance)) continue;
      // Even if it has stopped: it may be changed and started again before the ledger hears.
      marks_.note_stamp(*instance, current.definition);
      // A transient domain has no definition to stamp, so one that is made anew is looked at.
      if (!is_registered_ || (!instance->vmm().is_alive() && current.transient == 0)) continue;
      Seen& seen = seen_[uuid];
      if (seen.stamps == current && seen.instance == instance->instance()) continue;
      if (seen.stamps != current && seen.looking) next = {};  // that look may have missed it
      if (seen.stamps != current || seen.last_error.empty()) start_look(uuid);
    }
  }
}

bool DomainWatcher::is_settled(guest::LocalGuest& instance) const {
  return reconciler_.is_defined(instance) && !instance.vmm().is_held();
}

void DomainWatcher::on_store_changed() {
  for (auto& [uuid, seen] : seen_) {
    seen.digest = 0;
    seen.doubt_until = now() + kLateCalls;
    seen.next_look = {};
  }
}

// A tool that manages /etc/libvirt may remove the hook, or the notes, at any time.
Task<> DomainWatcher::keep_guard() {
  std::set<std::string> unguarded;
  for (const auto& [uuid, note] : notes_.all()) unguarded.insert(uuid);
  const auto install = [&](DomainHost& host) {
    host.install_guard(notes_.notes_dir(), notes_.permits_dir());
    std::erase_if(unguarded, [&](auto& uuid) { return exists(notes_.notes_dir() / uuid); });
  };
  const auto failure = co_await try_await(libvirt_.run(install));
  std::erase_if(unguarded, [&](auto& uuid) { return notes_.find(uuid) == nullptr; });
  unguarded_ = std::move(unguarded);
  if (std::exchange(is_guarded_, !failure) && failure) {
    spdlog::error("installing libvirt's hook: {}; no domain that has autostart can be moved",
                  failure->what());
  }
}

Task<> DomainWatcher::look() {
  const Stops stops_before = co_await stops_of_guests();
  const std::set<std::string> foreign = notes_.foreign();  // the list says nothing of later ones
  std::set<std::string> active;
  for (const auto& domain : co_await libvirt_.run([](DomainHost& host) { return host.list(); })) {
    if (!domain.active) continue;
    active.insert(domain.uuid);
    seen_[domain.uuid].motion = domain.motion;
  }
  listed_at_ = now();
  std::erase_if(seen_, [&](const auto& entry) {
    return !entry.second.looking && !active.contains(entry.first);
  });
  tell_unpublished();
  for (const std::string& uuid : active) {
    Seen& seen = seen_[uuid];
    const auto instance = guests_.domain(uuid);
    if (instance) seen.hurry_until = now() + kReadInterval;
    const bool is_due =
        now() >= seen.next_look || (instance ? instance->is_leaving() : now() < seen.hurry_until);
    if (is_due) start_look(uuid);
  }
  co_await note_stops(active, stops_before);
  for (const std::string& uuid : foreign) {
    if (!active.contains(uuid)) co_await notes_.forget_foreign(uuid);
  }
}

void DomainWatcher::start_look(const std::string& uuid) {
  Seen& seen = seen_[uuid];
  if (std::exchange(seen.looking, true)) return;
  spawn("looking at a domain", [this, uuid, &seen]() -> Task<> {
    const auto error = co_await try_await(look_at(uuid));
    const std::string text = error ? error->what() : "";
    if (std::exchange(seen.last_error, text) != text && error) {
      spdlog::warn("the domain {}: {}", uuid, text);
    }
    seen.looking = false;
  });
}

Task<> DomainWatcher::look_at(std::string uuid) {
  const auto instance = guests_.domain(uuid);
  if (!instance) co_return co_await take_up(uuid);
  if (!is_settled(*instance)) co_return;
  Seen& seen = seen_[uuid];
  seen.next_look = now() + kReadInterval;
  seen.stamps = co_await libvirt_.peek(
      [&](DomainHost& host) { return host.stamps_of_active(instance->definition().libvirt()); });
  const auto error = co_await try_await(refresh(instance));
  if (!error) {
    seen.published_stamps = seen.stamps;
    if (std::exchange(seen.is_unpublished, false)) tell_unpublished();
    co_return;
  }
  const bool has_changed =
      seen.stamps.transient != seen.published_stamps.transient || !co_await is_published(instance);
  if (has_changed && instance->vmm().is_alive()) {
    seen.next_look = now() + kListInterval;
    seen.is_unpublished |= error->kind() == Error::kUnknown;
    tell_unpublished();
    if (!co_await try_await(mark_outdated(instance, error->what()))) seen.is_unpublished = false;
    tell_unpublished();
  }
  throw Error(*error);
}

void DomainWatcher::tell_unpublished() {
  on_unpublished(std::ranges::any_of(seen_, [](auto& each) { return each.second.is_unpublished; }));
}

Task<bool> DomainWatcher::is_published(std::shared_ptr<guest::LocalGuest> instance) {
  const proto::LibvirtDomain& domain = instance->definition().libvirt();
  const auto compare = [&](DomainHost& host) {
    return host.stamps_of_active(domain).definition == notes_.stamp(domain.uuid()).stamp;
  };
  co_return !domain.manager().empty() || co_await libvirt_.peek(compare, Priority::kUrgent);
}

std::string DomainWatcher::last_obstacle(const std::string& uuid) const {
  const auto seen = seen_.find(uuid);
  return seen != seen_.end() ? seen->second.obstacle : "";
}

DomainHost::Listed::Motion DomainWatcher::motion_of(const std::string& uuid) const {
  const auto seen = seen_.find(uuid);
  return seen != seen_.end() ? seen->second.motion : DomainHost::Listed::kRuns;
}

Task<> DomainWatcher::mark_outdated(std::shared_ptr<guest::LocalGuest> instance,
                                    std::string reason) {
  const auto record = co_await ledger_.confirm(instance->name());
  if (!record || record->instance() != instance->instance() ||
      record->definition().libvirt().obstacle().starts_with(ledger::kOutdated)) {
    co_return;
  }
  Seen& seen = seen_[instance->definition().libvirt().uuid()];
  seen.digest = 0;
  seen.doubt_until = now() + kLateCalls;
  proto::ChangeGuest change;
  change.set_guest(instance->name());
  change.mutable_outdated()->set_instance(record->instance());
  change.mutable_outdated()->set_digest(record->definition().libvirt().digest());
  change.mutable_outdated()->set_reason(fmt::format("{:.300}", reason));
  co_await ledger_.ask(std::move(change));
}

Task<> DomainWatcher::take_up(std::string uuid) {
  const Semaphore::Permit permit = co_await taking_up_.acquire();
  const auto found = co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
  if (!found || guests_.domain(uuid)) co_return;
  if (found->in_transit) co_return co_await abandoned_.look_at(*found, seen_[uuid].arriving);
  seen_[uuid].next_look = now() + kReadInterval;
  const proto::LibvirtDomain& domain = found->definition.libvirt();
  // A domain that has had to take its unique name keeps it, even if the plain one is free now.
  const std::string unique = unique_name(domain);
  const auto record = co_await ledger_.confirm(unique);
  if (!record && is_name(domain.name()) &&
      co_await take_up_as(domain.name(), *found, co_await ledger_.confirm(domain.name()))) {
    co_return;
  }
  if (co_await take_up_as(unique, *found, record)) co_return;
  throw Error(Error::kConflict, "another guest is named {}, so it is not taken up", unique);
}

// Returns false if the name is another guest's.
Task<bool> DomainWatcher::take_up_as(std::string name, DomainHost::Description found,
                                     DomainReconciler::Record record) {
  const std::string uuid = found.definition.libvirt().uuid();
  const ledger::Self& self = ledger_.self();
  const bool is_owner = record && record->owner() == self.host;
  const bool is_down = record && ledger::is_down(*record);
  // The record may have been long in coming. If the domain has left meanwhile, and has been lost
  // elsewhere, this host would take that record and then remove it.
  if (is_down) {
    const auto look_again = [&](DomainHost& host) { return host.describe(uuid).has_value(); };
    if (!co_await libvirt_.run(look_again)) co_return true;
  }
  if (!is_owner || is_down || record->boot_id() != self.boot_id) {
    // If this fails, so will the note. The domain is listed even then.
    if (found.saved.autostart() && found.definition.libvirt().manager().empty())
      co_await try_await(guard_early(notes_, uuid, self.boot_id));
    const uint64_t stamp = found.stamp;
    proto::ChangeGuest change = describe(name, std::move(found));
    const uint64_t digest = change.take_up().definition().libvirt().digest();
    if (is_owner || is_down) {
      change.mutable_take_up()->set_previous_instance(record->instance());
      change.mutable_take_up()->set_previous_digest(record->definition().libvirt().digest());
    }
    record = co_await ledger_.ask(std::move(change));
    if (record && record->owner() == self.host &&
        record->definition().libvirt().digest() == digest) {
      co_await note_published(*record, stamp);
    }
  }
  if (!record) throw Error(Error::kConflict, "its record has changed meanwhile");
  if (record->definition().libvirt().uuid() != uuid) co_return false;
  if (record->owner() != self.host) {
    throw Error(Error::kConflict, "it runs here, but the ledger still has it on {}",
                record->owner());
  }
  reconcile_soon_(name);
  co_return true;
}

Task<proto::GuestDefinition> DomainWatcher::refresh(std::shared_ptr<guest::LocalGuest> instance,
                                                    bool ask_ledger) {
  const std::string uuid = instance->definition().libvirt().uuid();
  if (!reconciler_.is_defined(*instance)) throw Error(Error::kConflict, "it has only just arrived");
  const auto found = co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
  // If the instance has ended, others have started the domain again, perhaps on other disks.
  if (found && (instance->vmm().is_alive() || !found->in_transit)) {
    co_await learn_what_was_published(*instance, *found);
    marks_.note_described(*instance, *found);
  }
  if (!found || !instance->vmm().is_alive()) throw Error(Error::kNotFound, "it has stopped");
  proto::ChangeGuest change = describe(instance->name(), *found);
  const proto::GuestDefinition definition = change.take_up().definition();
  const uint64_t digest = definition.libvirt().digest();
  seen_[uuid].obstacle = definition.libvirt().obstacle();
  if (const Seen& seen = seen_[uuid]; ask_ledger || now() < seen.doubt_until ||
                                      seen.instance != instance->instance() ||
                                      seen.digest != digest) {
    co_await publish(instance, std::move(change), found->stamp);
    seen_[uuid].instance = instance->instance();
    seen_[uuid].digest = digest;
  } else if (const proto::DomainNote* note = notes_.find(uuid)) {
    const DomainNotes::Stamp stamp{note->first_instance(), instance->instance(), found->stamp};
    co_await blocking().run([&] { notes_.set_stamp(uuid, stamp); });
  }
  marks_.note_published(*instance, *found);
  co_return definition;
}

Task<> DomainWatcher::publish(std::shared_ptr<guest::LocalGuest> instance,
                              proto::ChangeGuest change, uint64_t stamp) {
  const uint64_t digest = change.take_up().definition().libvirt().digest();
  auto record = co_await ledger_.confirm(instance->name());
  const auto names_it = [&] {
    return record && record->instance() == instance->instance() &&
           record->owner() == ledger_.self().host;
  };
  // The ledger takes no definition before the report of the arrival, which is on its way.
  for (const Time until = now() + kReadInterval;
       names_it() && ledger::awaits_arrival(*record) && now() < until;) {
    co_await sleep(kChangeInterval);
    record = co_await ledger_.confirm(instance->name());
  }
  if (names_it() && record->definition().libvirt().digest() != digest) {
    change.mutable_take_up()->set_previous_instance(record->instance());
    change.mutable_take_up()->set_previous_digest(record->definition().libvirt().digest());
    // The store must hear even if this disk fails. It then counts nothing.
    const proto::LibvirtDomain& domain = record->definition().libvirt();
    const auto note_first = [&] {
      notes_.set_redefinitions(domain.uuid(), record->instance(), record->redefinitions() + 1);
    };
    if (domain.manager().empty() && !co_await try_await(blocking().run(note_first)))
      change.mutable_take_up()->set_is_noted(true);
    record = co_await ledger_.ask(std::move(change));
  }
  const bool has_it = record && record->owner() == ledger_.self().host &&
                      record->definition().libvirt().digest() == digest;
  if (has_it) co_await note_published(*record, stamp);
  if (!names_it() || !has_it) {
    reconcile_soon_(instance->name());
    throw Error(Error::kConflict, "it has been changed, and is being taken up again");
  }
}

Task<> DomainWatcher::note_published(const GuestRecord& record, uint64_t stamp) {
  const proto::LibvirtDomain& domain = record.definition().libvirt();
  if (!domain.manager().empty()) co_return;
  co_await blocking().run([&] {
    notes_.set_stamp(domain.uuid(), {record.first_instance(), record.instance(), stamp});
  });
}

proto::ChangeGuest DomainWatcher::describe(const std::string& name,
                                           DomainHost::Description found) const {
  const std::string& uuid = found.definition.libvirt().uuid();
  // That list may have caught this daemon as it erased a note, and the domain may be back.
  std::error_code unseen;
  const bool is_guarded =
      is_guarded_ && (!unguarded_.contains(uuid) || exists(notes_.notes_dir() / uuid, unseen));
  return take_up_request(name, ledger_.self(), std::move(found), is_guarded);
}

}  // namespace gangway::agent
