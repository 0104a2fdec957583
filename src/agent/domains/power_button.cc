#include "agent/domains/power_button.h"

namespace gangway::agent {

// A daemon that has stood still for longer than this since its question does not act on the answer.
constexpr Duration kAnswerLasts = 3s;

Task<> press_power_button(Libvirt& libvirt, ledger::Client& ledger, proto::ShutDownDomain request) {
  using guest::DomainHost;
  const auto domains = co_await libvirt.run([](DomainHost& host) { return host.list(); });
  const auto domain = std::ranges::find(domains, request.uuid(), &DomainHost::Listed::uuid);
  if (domain == domains.end() || domain->motion != DomainHost::Motion::kRuns)
    throw Error(Error::kConflict, "it does not run, and so would not see its power button");
  proto::CheckShutdown question;
  question.set_drain(request.drain());
  question.set_group(request.group());
  const auto asked = std::chrono::steady_clock::now();
  co_await ledger.check_shutdown(question);
  if (request.only_checks()) co_return;
  co_await libvirt.run([&](DomainHost& host) {
    if (std::chrono::steady_clock::now() > asked + kAnswerLasts)
      throw Error(Error::kUnknown, "the ledger's answer has become too old");
    host.shut_down(request.uuid());
  });
}

}  // namespace gangway::agent
