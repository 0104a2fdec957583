#include "agent/domains/change_marks.h"

#include <spdlog/spdlog.h>

#include "page/digest.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;

// The ledger usually has a change by then, and nothing is written to the domain's storage.
constexpr Duration kMarkDelay = 100ms;
constexpr Duration kRetryInterval = 2s;

uint64_t digest_of(const DomainHost::Description& found) {
  proto::SavedDomain saved = found.saved;
  saved.clear_idle_overlays();  // they are no part of the definition
  return page::hash_text(saved.SerializeAsString());
}

}  // namespace

void ChangeMarks::note_published(const guest::LocalGuest& instance,
                                 const DomainHost::Description& found) {
  if (!found.definition.libvirt().manager().empty()) return;  // Gangway never boots it
  const auto [entry, is_new] = published_.try_emplace(instance.instance());
  Published& domain = entry->second;
  if (std::exchange(domain.is_earlier, false) || is_new)
    domain.marked.insert(found.disks.begin(), found.disks.end());  // by an earlier daemon
  domain.uuid = found.definition.libvirt().uuid();
  domain.has_differed = false;
  domain.stamp = found.stamp;
  domain.digest = digest_of(found);
  domain.is_marked &= domain.disks == found.disks;
  domain.disks = found.disks;
  domain.mark_at = Time::max();
  try {
    notes_.set_published(domain.uuid, {instance.instance(), domain.digest, domain.disks});
  } catch (const std::exception& error) {
    spdlog::debug("noting the disks of the domain {}: {}", domain.uuid, error.what());
  }
}

void ChangeMarks::note_earlier(const guest::LocalGuest& instance,
                               const DomainHost::Description& found, uint64_t stamp) {
  if (!found.definition.libvirt().manager().empty()) return;
  Published domain{.uuid = found.definition.libvirt().uuid(),
                   .stamp = stamp,
                   .digest = digest_of(found),
                   .disks = found.disks,
                   .is_earlier = true};
  // The domain may have changed since, and a restart looks only beside the ledger's disks. The
  // present ones stay in the list, since the ledger may have got them just as that daemon died.
  if (const DomainNotes::Published known = notes_.published(domain.uuid);
      known.instance == instance.instance()) {
    domain.digest = known.digest;
    domain.disks.insert(known.disks.begin(), known.disks.end());
  }
  published_[instance.instance()] = std::move(domain);
  note_stamp(instance, found.stamp);
}

void ChangeMarks::note_described(const guest::LocalGuest& instance,
                                 const DomainHost::Description& found) {
  const auto entry = published_.find(instance.instance());
  if (entry == published_.end()) return;
  Published& domain = entry->second;
  if (domain.digest != digest_of(found)) {
    domain.has_differed = true;
    domain.mark_at = std::min(domain.mark_at, now() + kMarkDelay);
  } else if (!domain.is_earlier && !domain.has_differed) {
    // libvirt also writes a definition that has not changed, as when a backup ends.
    domain.stamp = found.stamp;
    domain.mark_at = Time::max();
  }
}

void ChangeMarks::note_stamp(const guest::LocalGuest& instance, uint64_t stamp) {
  const auto entry = published_.find(instance.instance());
  if (entry != published_.end() && entry->second.stamp != stamp)
    entry->second.mark_at = std::min(entry->second.mark_at, now() + kMarkDelay);
}

Task<> ChangeMarks::look_for_successors() {
  for (const auto& [uuid, note] : std::map(notes_.all())) {
    if (guests_.domain(uuid) || published_.contains(note.instance())) continue;
    const DomainNotes::Published known = notes_.published(uuid);
    if (known.instance != note.instance() || known.disks.empty()) continue;
    const auto found = co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
    if (!found || found->in_transit || digest_of(*found) == known.digest) continue;
    published_.try_emplace(
        known.instance,
        Published{.uuid = uuid, .disks = known.disks, .mark_at = now(), .is_succeeded = true});
  }
}

// An instance is forgotten, and its note replaced, only once the ledger has answered.
bool ChangeMarks::is_forgotten(uint64_t instance, const Published& domain) const {
  if (const auto present = guests_.domain(domain.uuid)) return present->instance() != instance;
  const proto::DomainNote* note = notes_.find(domain.uuid);
  return !domain.is_succeeded || note == nullptr || note->instance() != instance;
}

void ChangeMarks::step() {
  for (auto entry = published_.begin(); entry != published_.end();) {
    auto& [instance, domain] = *entry++;
    if (now() < domain.next_try) continue;
    const bool has_ended = is_forgotten(instance, domain);
    if (has_ended && (domain.marked.empty() || domain.has_failed)) {
      published_.erase(std::prev(entry));
      continue;
    }
    const bool is_changed = !has_ended && now() >= domain.mark_at;
    if (is_changed ? domain.is_marked || domain.disks.empty() : domain.marked.empty()) continue;
    domain.next_try = Time::max();
    spawn("marking a domain's disks", set(instance, domain, is_changed));
  }
}

Task<> ChangeMarks::set(uint64_t instance, Published& domain, bool is_changed) {
  const Semaphore::Permit permit = co_await calls_.acquire();
  const std::string uuid = domain.uuid;
  const std::set<Path> disks = is_changed ? domain.disks : domain.marked;
  domain.marked.insert(disks.begin(), disks.end());
  const auto write = [&](DomainHost& host) {
    host.set_change_mark(uuid, instance, disks, is_changed);
  };
  const auto error = co_await try_await(libvirt_.peek(write, Priority::kUrgent));
  domain.is_marked = is_changed && !error && disks == domain.disks;
  if (!is_changed && !error) domain.marked.clear();
  domain.next_try = error ? now() + kRetryInterval : Time::min();
  if (!std::exchange(domain.has_failed, error.has_value()) && error)
    spdlog::warn("the domain {}: {}", uuid, error->what());
}

}  // namespace gangway::agent
