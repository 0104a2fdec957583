#include "agent/domains/watcher.h"

#include <spdlog/spdlog.h>

#include "agent/domains/rules.h"
#include "base/names.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;
using proto::GuestRecord;

constexpr Duration kListInterval = 500ms;
// For a domain's XML, which costs libvirtd far more than a list does. A moving domain is read at
// each list.
constexpr Duration kReadInterval = 5s;

}  // namespace

Task<> DomainWatcher::run() {
  const auto install_guard = [&](DomainHost& host) {
    host.install_guard(notes_.notes_dir(), notes_.permits_dir());
  };
  const auto failure = co_await try_await(libvirt_.run(install_guard));
  is_guarded_ = !failure;
  if (failure) {
    spdlog::error("installing libvirt's hook: {}; no domain that has autostart can be moved",
                  failure->what());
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
      for (const auto& [uuid, note] : std::map(notes_.all())) {
        if (!guests_.domain(uuid)) reconcile_soon_(note.guest());
      }
    }
    const auto error = co_await try_await(look());
    if (std::exchange(failing, error.has_value()) == failing) continue;
    error ? spdlog::warn("{}", error->what()) : spdlog::info("libvirtd answers again");
  }
}

Task<> DomainWatcher::look() {
  std::set<std::string> active;
  for (const auto& domain : co_await libvirt_.run([](DomainHost& host) { return host.list(); })) {
    if (domain.active) active.insert(domain.uuid);
  }
  std::erase_if(seen_, [&](const auto& entry) {
    return !entry.second.looking && !active.contains(entry.first);
  });
  for (const std::string& uuid : active) {
    Seen& seen = seen_[uuid];
    const auto instance = guests_.domain(uuid);
    const bool is_due = now() >= seen.next_look || (instance && instance->is_leaving());
    if (seen.looking || !is_due) continue;
    seen.looking = true;
    spawn("looking at a domain", [this, uuid, &seen]() -> Task<> {
      const auto error = co_await try_await(look_at(uuid));
      const std::string text = error ? error->what() : "";
      if (std::exchange(seen.last_error, text) != text && error) {
        spdlog::warn("the domain {}: {}", uuid, text);
      }
      seen.looking = false;
    });
  }
}

Task<> DomainWatcher::look_at(std::string uuid) {
  const auto instance = guests_.domain(uuid);
  if (!instance) co_return co_await take_up(uuid);
  if (!reconciler_.is_defined(*instance) || instance->vmm().is_held()) co_return;
  seen_[uuid].next_look = now() + kReadInterval;
  co_await refresh(instance);
}

Task<> DomainWatcher::take_up(std::string uuid) {
  const Semaphore::Permit permit = co_await taking_up_.acquire();
  const auto found = co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
  if (!found || found->in_transit || guests_.domain(uuid)) co_return;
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
  const bool has_failed = record && record->state() == GuestRecord::FAILED;
  if (!is_owner || has_failed || record->boot_id() != self.boot_id) {
    proto::ChangeGuest change = describe(name, std::move(found));
    if (is_owner || has_failed) {
      change.mutable_take_up()->set_previous_instance(record->instance());
      change.mutable_take_up()->set_previous_digest(record->definition().libvirt().digest());
    }
    record = co_await ledger_.ask(std::move(change));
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

Task<proto::GuestDefinition> DomainWatcher::refresh(std::shared_ptr<guest::LocalGuest> instance) {
  const std::string uuid = instance->definition().libvirt().uuid();
  if (!reconciler_.is_defined(*instance)) throw Error(Error::kConflict, "it has only just arrived");
  const auto found = co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
  if (!found || !instance->vmm().is_alive()) throw Error(Error::kNotFound, "it has stopped");
  proto::ChangeGuest change = describe(instance->name(), *found);
  const proto::GuestDefinition definition = change.take_up().definition();
  const uint64_t digest = definition.libvirt().digest();
  if (seen_[uuid].instance != instance->instance() || seen_[uuid].digest != digest) {
    co_await publish(instance, std::move(change));
    seen_[uuid].instance = instance->instance();
    seen_[uuid].digest = digest;
  }
  if (notes_.find(uuid)) notes_.set_stamp(uuid, {instance->instance(), found->stamp});
  co_return definition;
}

Task<> DomainWatcher::publish(std::shared_ptr<guest::LocalGuest> instance,
                              proto::ChangeGuest change) {
  const uint64_t digest = change.take_up().definition().libvirt().digest();
  auto record = co_await ledger_.confirm(instance->name());
  const auto names_it = [&] { return record && record->instance() == instance->instance(); };
  if (names_it() && record->definition().libvirt().digest() != digest) {
    change.mutable_take_up()->set_previous_instance(record->instance());
    change.mutable_take_up()->set_previous_digest(record->definition().libvirt().digest());
    record = co_await ledger_.ask(std::move(change));
  }
  if (!names_it() || record->definition().libvirt().digest() != digest) {
    reconcile_soon_(instance->name());
    throw Error(Error::kConflict, "it has been changed, and is being taken up again");
  }
}

proto::ChangeGuest DomainWatcher::describe(const std::string& name,
                                           DomainHost::Description found) const {
  proto::ChangeGuest change;
  change.set_guest(name);
  proto::ChangeGuest::TakeUp& request = *change.mutable_take_up();
  request.set_boot_id(ledger_.self().boot_id);
  request.set_saved(found.saved.SerializeAsString());
  proto::GuestDefinition& definition = *request.mutable_definition() = std::move(found.definition);
  definition.set_name(name);
  definition.mutable_libvirt()->set_starts_unasked(found.saved.autostart() && !is_guarded_);
  definition.mutable_libvirt()->set_digest(
      page::hash_text(definition.SerializeAsString() + request.saved()));
  return change;
}

}  // namespace gangway::agent
