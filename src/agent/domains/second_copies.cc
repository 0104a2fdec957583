#include "agent/domains/second_copies.h"

#include <spdlog/spdlog.h>

#include "base/lists.h"
#include "ledger/rules/domains.h"

namespace gangway::agent {

using guest::DomainHost;

constexpr Duration kAskInterval = 250ms;

Task<std::vector<proto::LibvirtDomain>> find_second_copies(Libvirt& libvirt,
                                                           ledger::Client& ledger) {
  auto domains = co_await libvirt.peek([](DomainHost& host) { return host.idle_autostarts(); });
  if (domains.empty()) co_return domains;
  std::vector<std::string> uuids;
  uuids.reserve(domains.size());
  for (const proto::LibvirtDomain& domain : domains) uuids.push_back(domain.uuid());
  const std::vector<std::string> elsewhere = co_await ledger.active_elsewhere(uuids);
  std::erase_if(domains, [&](const auto& domain) { return !has(elsewhere, domain.uuid()); });
  co_return domains;
}

Task<> check_autostarts(Libvirt& libvirt, ledger::Client& ledger, DomainNotices& notices) {
  const auto check = [&]() -> Task<> {
    if (!co_await libvirt.peek([](DomainHost& host) { return host.holds_autostarts(); })) co_return;
    const std::vector<proto::LibvirtDomain> copies = co_await find_second_copies(libvirt, ledger);
    std::vector<std::string> uuids;
    uuids.reserve(copies.size());
    for (const proto::LibvirtDomain& domain : copies) uuids.push_back(domain.uuid());
    if (!co_await libvirt.peek([&](DomainHost& host) { return host.release_autostarts(uuids); }))
      co_return;
    for (const proto::LibvirtDomain& domain : copies) {
      notices.add(ledger::guest_name(domain), "kept",
                  "it has not been autostarted here, since another host runs it. Run `virsh "
                  "undefine` for it here, and `virsh autostart` there");
    }
  };
  while (const auto error = co_await try_await(check())) {
    spdlog::debug("asking which domains may autostart: {}", error->what());
    co_await sleep(kAskInterval);
  }
}

}  // namespace gangway::agent
