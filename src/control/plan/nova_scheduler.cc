#include "control/plan/nova_scheduler.h"

#include <spdlog/spdlog.h>

#include "control/nova/nova.h"
#include "ledger/rules/domains.h"
#include "proto/nova_scheduler.pb.h"

namespace gangway::control {
namespace {

constexpr Duration kTimeToAsk = 15s;  // from the dry run's start; it must still make a plan
constexpr Duration kAnswerIsKept = 1min;
constexpr size_t kBytesOfCall = 4 * kKiB;  // with a handshake, which the cap counts
constexpr char kRefusal[] = "is refused by Nova's scheduler, whose log names the filter";

// Asks Nova's scheduler about the destinations of dry runs, through the driver of each source.
// A drain does not need it, since each of its migrations asks. Loop only.
//
// After a refusal it asks about all hosts of the same kind at once, since filters mostly go by
// aggregates and traits. So a plan needs one more round for each kind, and not for each host.
class NovaScheduler {
 public:
  explicit NovaScheduler(ClusterView& cluster) : cluster_(cluster) {}

  // Rules out in `checks` what the scheduler refuses, and counts in `plan` what it has not judged.
  // `began` is the start of the dry run, and no older answer is used.
  Task<> check(Plan& plan, HostChecks& checks, Time began);

 private:
  struct Question {
    std::string guest, uuid, source, destination;
  };

  Task<> judge(Question question, const Plan& plan, HostChecks& checks, Time deadline);
  Task<bool> accepts_any(Question question, std::vector<std::string> hosts, Time deadline);

  ClusterView& cluster_;
  Nova::SchedulerAnswers& answers_ = cluster_.nova->scheduler_answers;
};

Task<> NovaScheduler::check(Plan& plan, HostChecks& checks, Time began) {
  std::erase_if(answers_.accepted, [](auto& each) { return each.second < now() - kAnswerIsKept; });
  std::map<std::string, std::vector<Question>> by_source;
  for (const Plan::Step& step : plan.steps) {
    const api::PlannedMove& move = step.move;
    const proto::GuestRecord* guest = cluster_.records.guest(move.guest());
    if (guest == nullptr || move.destination().empty() ||
        !ledger::has_driver(guest->definition()) ||
        cluster_.nova->migration_of(move.guest()) != nullptr) {
      continue;
    }
    by_source[guest->owner()].push_back(
        {move.guest(), guest->definition().libvirt().uuid(), guest->owner(), move.destination()});
  }
  const auto is_since_start = [&](const auto& times, const auto& key) {
    return times.contains(key) && times.at(key) >= began;
  };
  const Time deadline = began + kTimeToAsk;
  uint32_t unasked = 0;
  TaskGroup sources;
  for (const auto& entry : by_source) {
    sources.start([&]() -> Task<> {
      const Semaphore::Permit permit = co_await answers_.asking.acquire();
      for (const Question& question : entry.second) {
        if (is_since_start(answers_.accepted, std::pair(question.uuid, question.destination)))
          continue;
        if (now() >= deadline || is_since_start(answers_.failed, question.source) ||
            cluster_.nova->capacity.service_of(question.destination).is_disabled) {
          ++unasked;
        } else if (const auto error = co_await try_await(judge(question, plan, checks, deadline))) {
          spdlog::warn("{}: guest={}", error->what(), question.guest);
          answers_.failed[question.source] = now();
          ++unasked;
        }
      }
    });
  }
  co_await sources.join();
  plan.totals.set_unasked_instances(unasked);
}

Task<> NovaScheduler::judge(Question question, const Plan& plan, HostChecks& checks,
                            Time deadline) {
  std::vector<std::string> hosts{question.destination};
  if (co_await accepts_any(question, hosts, deadline)) {
    answers_.accepted[{question.uuid, question.destination}] = now();
    co_return;
  }
  checks.rule_out(question.guest, question.destination, kRefusal);
  const NovaCapacity& known = cluster_.nova->capacity;
  for (const std::string& host : plan.permitted) {
    if (host != question.destination && known.is_alike(host, question.destination) &&
        !known.service_of(host).is_disabled) {
      hosts.push_back(host);
    }
  }
  if (hosts.size() == 1 || co_await accepts_any(question, hosts, deadline)) co_return;
  for (const std::string& host : hosts) checks.rule_out(question.guest, host, kRefusal);
}

Task<bool> NovaScheduler::accepts_any(Question question, std::vector<std::string> hosts,
                                      Time deadline) {
  const auto left = [&] { return std::max<Duration>(deadline - now(), 1ms); };
  proto::AskNovaScheduler request;
  request.set_uuid(question.uuid);
  for (const std::string& host : hosts)
    request.add_hosts(cluster_.inventory.listing(host).nova.host());
  proto::AnnounceCall call;
  call.set_bytes(kBytesOfCall + request.ByteSizeLong());
  co_await cluster_.racks.ask<proto::Done>(cluster_.records.rack_of(question.source), call, left());
  const proto::HostRecord* source = cluster_.ledger.hosts.find(question.source);
  if (source == nullptr) throw Error(Error::kUnknown, "{} has been forgotten", question.source);
  const auto connection = co_await cluster_.network.shared(question.source, source->address());
  request.set_timeout_ms(left() / 1ms);
  co_return (co_await connection->call<proto::NovaSchedulerAnswer>(request, left())).accepts_any();
}

}  // namespace

Task<> ask_nova_scheduler(ClusterView& cluster, Plan& plan, HostChecks& checks, Time began) {
  if (!cluster.nova) co_return;
  NovaScheduler scheduler(cluster);
  co_await scheduler.check(plan, checks, began);
}

}  // namespace gangway::control
