#include "agent/standstills.h"

#include "base/names.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/guests.h"

namespace gangway::agent {
namespace {

using proto::Standstill;
using Pause = guest::LocalGuest::Pause;
using Reasons = std::map<std::string, Standstill::Why>;  // by a guest's name, or a domain's UUID

constexpr Duration kLookEvery = 250ms;
constexpr Duration kLookWhileAllRun = 1s;
constexpr Duration kWorthTelling = 3s;  // far longer than a move's usual pause

// Others may have started such a domain again, so only libvirt can say that it has stopped.
Standstill::Why why_without_process(const std::string& uuid, const Domains* domains) {
  const bool is_shut_off = domains != nullptr && domains->inventory().motion_of(uuid) ==
                                                     guest::DomainHost::Motion::kShutOff;
  return is_shut_off ? Standstill::ENDED : Standstill::UNCONFIRMED;
}

std::optional<Standstill::Why> why_still(guest::LocalGuest& instance, const Domains* domains) {
  if (!instance.vmm().is_alive()) {
    if (!instance.definition().has_libvirt()) return Standstill::ENDED;
    return why_without_process(instance.definition().libvirt().uuid(), domains);
  }
  if (instance.pause() == Pause::kForMove) return Standstill::MOVE;
  const bool is_unknown = instance.pause() == Pause::kUnknown;
  if (!is_unknown && !instance.has_run_here()) return std::nullopt;  // it is still being filled
  if (domains == nullptr || !instance.definition().has_libvirt())
    return is_unknown ? std::optional(Standstill::UNCONFIRMED) : std::nullopt;

  using Motion = guest::DomainHost::Motion;
  const auto motion = domains->inventory().motion_of(instance.definition().libvirt().uuid());
  if (motion == Motion::kRuns) return std::nullopt;
  if (instance.vmm().is_held()) return is_unknown ? Standstill::UNCONFIRMED : Standstill::MOVE;
  if (!motion) return Standstill::LIBVIRT_SILENT;
  if (motion == Motion::kSuspended) return Standstill::SUSPENDED;
  return motion == Motion::kDiskError ? Standstill::DISK_ERROR : Standstill::LIBVIRT;
}

Reasons find_reasons(const LocalGuests& guests, const GuestReconciler& reconciler,
                     const Domains* domains) {
  Reasons reasons;
  for (const std::string& guest : reconciler.unsettled()) reasons[guest] = Standstill::UNCONFIRMED;
  // A domain that is here speaks for itself, under its UUID: a neighbour can take any name.
  for (const auto& instance : guests.all()) {
    const proto::GuestDefinition& guest = instance->definition();
    if (guest.has_libvirt())
      std::erase_if(reasons, [&](auto& each) { return ledger::answers_to(guest, each.first); });
  }
  for (const std::string& guest : guests.unadopted()) reasons[guest] = Standstill::UNCONFIRMED;
  if (domains != nullptr) {
    for (const std::string& uuid : domains->moves().stopped_guests())
      reasons[uuid] = why_without_process(uuid, domains);
  }
  std::set<std::string> running;  // beside a copy that is yet to be ended, perhaps
  for (const auto& instance : guests.all()) {
    const auto why = why_still(*instance, domains);
    const proto::GuestDefinition& guest = instance->definition();
    const std::string& key = guest.has_libvirt() ? guest.libvirt().uuid() : guest.name();
    if (why) reasons[key] = *why;
    if (!why) running.insert(key);
  }
  for (const std::string& guest : running) reasons.erase(guest);
  return reasons;
}

}  // namespace

Task<> report_standstills(rack::Member& member, const LocalGuests& guests,
                          const GuestReconciler& reconciler, const Domains* domains) {
  for (std::map<std::string, Time> since;;
       co_await sleep(since.empty() ? kLookWhileAllRun : kLookEvery)) {
    const Reasons reasons = find_reasons(guests, reconciler, domains);
    std::erase_if(since, [&](const auto& entry) { return !reasons.contains(entry.first); });
    std::set<std::pair<Standstill::Why, uint32_t>> lasting;
    for (const auto& [guest, why] : reasons) {
      if (now() >= since.try_emplace(guest, now()).first->second + kWorthTelling)
        lasting.emplace(why, checksum_of_name(guest));
    }
    // The gravest reasons come first.
    while (lasting.size() > ledger::kMaxStandstills) lasting.erase(std::prev(lasting.end()));
    std::vector<Standstill> standstills;
    for (const auto& [why, guest] : lasting) {
      if (standstills.empty() || standstills.back().why() != why)
        standstills.emplace_back().set_why(why);
      standstills.back().add_guests(guest);
    }
    member.set_standstills(standstills);
  }
}

void list_running(const LocalGuests& guests, proto::LastWork::Running& into) {
  for (const auto& instance : guests.all()) {
    // 0 stands for an instance that is not known to run, such as a spare copy that has been
    // adopted.
    const bool runs = instance->has_run_here() && !instance->retired();
    if (instance->vmm().is_alive())
      into.add_instances(runs ? static_cast<uint32_t>(instance->instance()) : 0);
  }
}

}  // namespace gangway::agent
