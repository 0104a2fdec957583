#include "agent/domains/autostarts.h"

#include <spdlog/spdlog.h>

#include "ledger/rules/domains.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;
using proto::AskAutostarts;
using proto::Objection;

constexpr Duration kAskInterval = 250ms;
constexpr Duration kWhileWaiting = 3s;
// These two must end within the hook's 30 s. The coordinator knows more, and so comes first.
constexpr Duration kForCoordinator = 20s;
constexpr Duration kForPeersAtBoot = 5s;
constexpr Duration kForSilentHosts = 18s;  // while the coordinator answers
constexpr Duration kForPeersLater = 30s;
constexpr Duration kAnswerLasts = 3s;  // well within the coordinator's memory of it

bool is_reason_to_wait(Objection::Kind kind) {
  return kind == Objection::UNKNOWN || kind == Objection::CORDONED;
}

// The hook may give up at any moment, since it began before this daemon. It would then start some
// domains that it should refuse. So a known objection is never held back for an unknown one.
bool is_worth_holding(const Objections& objections) {
  const auto is_unknown = [](auto& each) { return each.second == Objection::UNKNOWN; };
  return !objections.empty() && std::ranges::all_of(objections, is_unknown);
}

SecondCopy explain(const DomainHost::Autostart& domain, Objection::Kind kind) {
  proto::LibvirtDomain names;
  names.set_uuid(domain.uuid);
  names.set_name(domain.name);
  const std::string guest = ledger::guest_name(names);
  switch (kind) {
    case Objection::RUNS:  // without those options libvirt deletes state that the copies may share
      return {guest, "another host runs it",
              "Run `virsh undefine --keep-nvram --keep-tpm` for it here."};
    case Objection::MAY_RUN:  // this may be its only definition
      return {guest, "a silent host may run it",
              "`gangway vm list` names that host. Bring it back, or confirm it off; then this host "
              "may start the domain."};
    case Objection::RAN_LAST:
      return {guest, "it ran on another host last",
              "If it is to run here, check that its "
              "definition names its current disks, and use `virsh start`."};
    case Objection::OLD_DEFINITION:
      return {
          guest, "its definition is older than the one with which it ran last",
          "That had other disks. Has this host's disk been restored? Name the current ones with "
          "`virsh edit`, and use `virsh start`."};
    case Objection::CORDONED:
      return {guest, "this host is cordoned", "It starts when the cordon ends."};
    default:
      return {guest, "this host cannot tell whether another runs it",
              "It starts once that is known: see `gangway status` for silent hosts. If you know "
              "that none runs it, use `virsh start`."};
  }
}

Task<Objections> ask_coordinator(ledger::Client& ledger, std::vector<DomainHost::Autostart> domains,
                                 AskAutostarts::Moment moment, Duration timeout) {
  AskAutostarts question;
  question.set_moment(moment);
  for (const DomainHost::Autostart& domain : domains) {
    AskAutostarts::Domain& asked = *question.add_domains();
    asked.set_uuid(domain.uuid);
    *asked.mutable_disks() = domain.disks;
  }
  const proto::Objections reply = co_await ledger.ask_autostarts(question, timeout);
  Objections objections;
  for (const Objection& each : reply.objections()) objections[each.uuid()] = each.kind();
  co_return objections;
}

}  // namespace

Task<std::vector<SecondCopy>> find_second_copies(Libvirt& libvirt, ledger::Client& ledger) {
  constexpr Duration kTimeout = 15s;  // the coordinator asks several hosts
  const auto domains =
      co_await libvirt.peek([](DomainHost& host) { return host.idle_autostarts(); });
  std::vector<SecondCopy> copies;
  if (domains.empty()) co_return copies;
  const Objections objections =
      co_await ask_coordinator(ledger, domains, AskAutostarts::NEXT_BOOT, kTimeout);
  for (const DomainHost::Autostart& domain : domains) {
    if (objections.contains(domain.uuid))
      copies.push_back(explain(domain, objections.at(domain.uuid)));
  }
  co_return copies;
}

Task<> Autostarts::run() {
  for (bool is_done = false; !is_done;) {
    Duration delay = kAskInterval;
    const auto step = [&]() -> Task<> {
      const auto state = co_await libvirt_.peek([](DomainHost& host) { return host.autostarts(); });
      if (state == DomainHost::Autostarts::kHeld) co_await release();
      if (state != DomainHost::Autostarts::kDecided) co_return;
      delay = kWhileWaiting;
      is_done = !co_await start_waiting();
    };
    if (const auto error = co_await try_await(step()))
      spdlog::debug("deciding which domains may autostart: {}", error->what());
    if (!is_done) co_await sleep(delay);
  }
}

Task<> Autostarts::release() {
  const auto domains =
      co_await libvirt_.peek([](DomainHost& host) { return host.idle_autostarts(); });
  const Time deadline = now() + kForSilentHosts;
  Objections objections = co_await find_objections(domains, AskAutostarts::BOOT);
  // Most silences are short, and then libvirt can make its autostarts itself, in its own order.
  for (Duration delay = kAskInterval; is_worth_holding(objections) && now() + delay < deadline;
       delay *= 2) {
    co_await sleep(delay);
    objections = co_await find_objections(domains, AskAutostarts::BOOT);
  }
  std::map<std::string, DomainHost::Refusal> refusals;
  for (const auto& [uuid, kind] : objections)
    refusals[uuid] =
        is_reason_to_wait(kind) ? DomainHost::Refusal::kWaits : DomainHost::Refusal::kStays;
  if (!co_await libvirt_.peek([&](DomainHost& host) { return host.release_autostarts(refusals); }))
    co_return;
  for (const Domain& domain : domains) {
    const auto found = objections.find(domain.uuid);
    if (found != objections.end() && !is_reason_to_wait(found->second))
      announce(domain, found->second);
  }
}

Task<bool> Autostarts::start_waiting() {
  const auto find = [](DomainHost& host) { return host.waiting_autostarts(); };
  const std::vector<Domain> asked = co_await libvirt_.peek(find);
  if (asked.empty()) co_return false;
  const Objections objections = co_await find_objections(asked, AskAutostarts::AFTER_BOOT);
  for (const Time answered = now(); const Domain& domain : asked) {
    const auto objection = objections.find(domain.uuid);
    if (objection != objections.end()) {
      announce(domain, objection->second);
      if (!is_reason_to_wait(objection->second))
        co_await libvirt_.peek([&](DomainHost& host) { host.end_wait(domain.uuid); });
      continue;
    }
    // An administrator may have acted on it meanwhile.
    const std::vector<Domain> waiting = co_await libvirt_.peek(find);
    if (std::ranges::count(waiting, domain.uuid, &Domain::uuid) == 0) continue;
    const std::string guest = explain(domain, Objection::UNKNOWN).guest;
    spdlog::info("starting it, as libvirt would have at boot: guest={}", guest);
    const auto error =
        co_await try_await(libvirt_.run([&](DomainHost& host) { host.start(domain.uuid); }));
    // The hook ends the wait as it lets a start pass. Any earlier failure is tried again.
    if (error && std::ranges::count(co_await libvirt_.peek(find), domain.uuid, &Domain::uuid) == 0)
      notices_.add(guest, "kept", fmt::format("its autostart failed: {}", error->what()));
    if (now() > answered + kAnswerLasts) break;
  }
  co_return true;
}

Task<Objections> Autostarts::find_objections(std::vector<Domain> domains,
                                             AskAutostarts::Moment moment) {
  Objections objections;
  if (domains.empty()) co_return objections;
  bool is_answered = false;
  for (const Time deadline = now() + kForCoordinator; !is_answered && now() < deadline;) {
    const auto error =
        co_await try_await(ask_coordinator(ledger_, domains, moment, deadline - now()), objections);
    is_answered = !error;
    if (error) co_await sleep(kAskInterval);
  }
  has_coordinator_answered_ |= is_answered;
  // Peers do not know what the coordinator has objected to, such as a cordon.
  if (!is_answered && has_coordinator_answered_)
    throw Error(Error::kUnknown, "the coordinator no longer answers");
  if (!is_answered) {
    std::vector<std::string> uuids(domains.size());
    std::ranges::transform(domains, uuids.begin(), &Domain::uuid);
    const Duration patience = moment == AskAutostarts::BOOT ? kForPeersAtBoot : kForPeersLater;
    objections = co_await peers_.ask(uuids, now() + patience);
  }
  for (const Domain& domain : domains) {
    const auto found = objections.find(domain.uuid);
    if (found == objections.end() || found->second != Objection::UNKNOWN) continue;
    if (co_await libvirt_.peek(
            [&](DomainHost& host) { return host.has_exclusive_disks(domain.name); }))
      objections.erase(found);
  }
  co_return objections;
}

void Autostarts::announce(const Domain& domain, Objection::Kind objection) {
  const auto [known, is_new] = announced_.try_emplace(domain.uuid, objection);
  if (!is_new && std::exchange(known->second, objection) == objection) return;
  const SecondCopy copy = explain(domain, objection);
  notices_.add(
      copy.guest, "kept",
      fmt::format("it has not been autostarted here, since {}. {}", copy.reason, copy.remedy));
}

}  // namespace gangway::agent
