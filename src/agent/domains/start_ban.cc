#include "agent/domains/start_ban.h"

#include <spdlog/spdlog.h>

#include "base/names.h"

namespace gangway::agent {

using guest::DomainHost;

constexpr Duration kAskInterval = 2s;

Task<bool> StartBan::update() {
  const Semaphore::Permit turn = co_await one_update_.acquire();
  const std::string roll = (co_await ledger_.going_down()).roll();
  std::string reason;
  if (!roll.empty()) {
    reason = fmt::format(
        "Gangway's roll {:.64} may switch this host off at any moment. Start the domain on another "
        "host, or see \"gangway rolls show\"",
        printable(roll, Newlines::kReplace));
    if (!std::exchange(may_stand_, true))
      spdlog::info("no domain may start here while roll {} has this host", roll);
  }
  co_await libvirt_.peek([&](DomainHost& host) { host.ban_starts(reason); });
  if (!roll.empty()) co_await libvirt_.run([](DomainHost& host) { host.install_hook(); });
  if (roll.empty() && std::exchange(may_stand_, false)) spdlog::info("domains may start again");
  co_return !roll.empty();
}

Task<> StartBan::watch() {
  if (co_await libvirt_.peek([](DomainHost& host) { return host.bans_starts(); }))
    may_stand_ = true;
  for (;; co_await sleep(kAskInterval)) {
    if (!may_stand_) continue;
    bool stands = false;
    if (const auto error = co_await try_await(update(), stands))
      spdlog::debug("asking whether domains may start again: {}", error->what());
  }
}

}  // namespace gangway::agent
