#include "agent/domains/second_copies.h"

#include <spdlog/spdlog.h>

#include "ledger/rules/domains.h"

namespace gangway::agent {

using guest::DomainHost;

constexpr Duration kAskInterval = 250ms;

// Without those options libvirt deletes the state, which the copy that runs may share.
constexpr char kIfItRuns[] = "Run `virsh undefine --keep-nvram --keep-tpm` for it here.";
// This may be its only definition.
constexpr char kIfItMayRun[] =
    "`gangway vm list` names that host. Bring it back, or confirm it off; then this host may start "
    "the domain.";

Task<std::vector<SecondCopy>> find_second_copies(Libvirt& libvirt, ledger::Client& ledger) {
  const auto domains =
      co_await libvirt.peek([](DomainHost& host) { return host.idle_autostarts(); });
  std::vector<SecondCopy> copies;
  if (domains.empty()) co_return copies;
  std::vector<std::string> uuids;
  uuids.reserve(domains.size());
  for (const proto::LibvirtDomain& domain : domains) uuids.push_back(domain.uuid());
  const std::map<std::string, bool> elsewhere = co_await ledger.active_elsewhere(uuids);
  for (const proto::LibvirtDomain& domain : domains) {
    if (!elsewhere.contains(domain.uuid())) continue;
    const bool is_certain = elsewhere.at(domain.uuid());
    copies.push_back({ledger::guest_name(domain), domain.uuid(),
                      is_certain ? "another host runs it" : "a silent host may run it",
                      is_certain ? kIfItRuns : kIfItMayRun});
  }
  co_return copies;
}

Task<> check_autostarts(Libvirt& libvirt, ledger::Client& ledger, DomainNotices& notices) {
  const auto check = [&]() -> Task<> {
    if (!co_await libvirt.peek([](DomainHost& host) { return host.holds_autostarts(); })) co_return;
    const std::vector<SecondCopy> copies = co_await find_second_copies(libvirt, ledger);
    std::vector<std::string> uuids;
    uuids.reserve(copies.size());
    for (const SecondCopy& copy : copies) uuids.push_back(copy.uuid);
    if (!co_await libvirt.peek([&](DomainHost& host) { return host.release_autostarts(uuids); }))
      co_return;
    for (const SecondCopy& copy : copies) {
      notices.add(
          copy.guest, "kept",
          fmt::format("it has not been autostarted here, since {}. {}", copy.reason, copy.remedy));
    }
  };
  while (const auto error = co_await try_await(check())) {
    spdlog::debug("asking which domains may autostart: {}", error->what());
    co_await sleep(kAskInterval);
  }
}

}  // namespace gangway::agent
