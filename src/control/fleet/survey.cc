#include "control/fleet/survey.h"

#include "control/fleet/cluster_view.h"

namespace gangway::control {

constexpr size_t kQuestionsAtOnce = 256;

Task<HostAnswer> ask_host(ClusterView& cluster, std::string host) {
  // A record that is missing or unreadable does not say that the host has no libvirt.
  if (cluster.ledger.hosts.find(host) == nullptr) co_return HostAnswer();
  if (!cluster.records.may_run_domains(host))
    co_return HostAnswer{.kind = HostAnswer::kListed, .listing = Listing()};
  const bool was_off = cluster.fencing.is_known_off(host);
  if (co_await cluster.fencing.is_off_now(host)) co_return HostAnswer{.kind = HostAnswer::kOff};
  co_await cluster.fencing.await_return(host);
  HostAnswer answer = co_await cluster.inventory.ask(host);
  if (answer.kind == HostAnswer::kSilent && was_off && cluster.fencing.is_known_off(host))
    answer.kind = HostAnswer::kHasPower;
  co_return answer;
}

Task<HostSurvey> survey_hosts(ClusterView& cluster, Names hosts) {
  co_await cluster.inventory.await_loaded();
  HostSurvey survey{.began = now()};
  const std::vector<std::string> names(hosts.begin(), hosts.end());
  co_await for_each_index(names.size(), kQuestionsAtOnce, [&](size_t i) -> Task<> {
    HostAnswer answer = co_await ask_host(cluster, names[i]);
    survey.answers[names[i]] = std::move(answer);
  });
  co_return survey;
}

std::string why_unknown(const std::string& host, const HostAnswer& answer) {
  switch (answer.kind) {
    case HostAnswer::kSilent:
      return fmt::format(
          "libvirt on {0} could not be asked what it runs; if that host has lost power, run "
          "`gangway host confirm-off {0}`, with --stays-off if nobody will switch it on: only then "
          "can it be called safe",
          host);
    case HostAnswer::kFailed:
      return fmt::format("libvirt on {} does not answer ({})", host, answer.error);
    case HostAnswer::kHasPower:
      return fmt::format(
          "{} was confirmed off, but its address answers, so libvirt may run domains there; start "
          "its daemon",
          host);
    case HostAnswer::kOff:
    case HostAnswer::kListed:
      break;
  }
  return "";
}

}  // namespace gangway::control
