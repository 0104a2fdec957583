#include "agent/domains/abandoned.h"

#include "agent/domains/rules.h"
#include "base/names.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;

// A client whose source has sent everything finishes the migration at once, even if that source is
// then lost. The domain must be lost at two looks, so that client has had this long.
constexpr Duration kLookInterval = 5s;

}  // namespace

Task<> AbandonedCopies::look_at(DomainHost::Description found, Wait& wait) {
  const proto::LibvirtDomain& domain = found.definition.libvirt();
  if (now() < wait.next_look ||
      !co_await libvirt_.peek([&](DomainHost& host) { return host.awaits_migration(domain); })) {
    co_return;
  }
  // The first look asks nothing, since most migrations are over by the second.
  if (std::exchange(wait.next_look, now() + kLookInterval) == Time::min()) co_return;
  const auto record = co_await find_lost(found);
  wait.next_look = now() + kLookInterval;
  const uint64_t lost = record ? record->instance() : 0;
  if (std::exchange(wait.lost_instance, lost) != lost || !record) co_return;
  if (co_await libvirt_.run(
          [&](DomainHost& host) { return host.end_if_awaits_migration(domain); })) {
    notices_.add(record->definition().name(), "destroyed",
                 "a migration that never ended had left an empty copy here, which kept the domain "
                 "from being restarted");
  }
}

// Returns the domain's record if that waits for a restart.
Task<std::optional<proto::GuestRecord>> AbandonedCopies::find_lost(DomainHost::Description found) {
  const proto::LibvirtDomain& domain = found.definition.libvirt();
  const auto is_lost = [](const std::optional<proto::GuestRecord>& record) {
    return record && record->state() == proto::GuestRecord::STOPPED &&
           record->restart().origin() != proto::Restart::MIGRATED;
  };
  const std::array names{domain.name(), unique_name(domain)};
  for (const std::string& name : names) {
    if (!is_name(name) || !is_lost(co_await ledger_.confirm(name))) continue;
    // Only a request that has the UUID is told whether the record has it. One without a boot id
    // changes nothing.
    proto::ChangeGuest question = take_up_request(name, ledger_.self(), found, true);
    question.mutable_take_up()->clear_boot_id();
    const auto record = co_await ledger_.ask(std::move(question));
    if (is_lost(record) && record->definition().libvirt().uuid() == domain.uuid()) co_return record;
  }
  co_return std::nullopt;
}

}  // namespace gangway::agent
