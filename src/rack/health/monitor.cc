#include "rack/health/monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace gangway::rack {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr Duration kLongWait = 20ms;  // a tiny piece of work usually waits for under a millisecond
constexpr Duration kSuspectAfter = 3 * kLongWait;
// A virtual machine wakes late even with idle cores, but not as late as a quota makes it.
constexpr Duration kLongCoreWait = 3ms;
constexpr Duration kLongestProbe = 300ms;
constexpr size_t kLoadsInProbe = 4;
constexpr size_t kNeighboursAsked = 2;
// However many ask, a host probes itself only so often.
constexpr Duration kAnswerLasts = 2s;
// A slow host probes itself again and again, and should not trouble its neighbours each time.
constexpr Duration kNeighboursSpeedLasts = 10s;

// Some of them at random, for one may be slow without knowing it yet.
Gauge::Hosts draw(Gauge::Hosts hosts, size_t count) {
  while (hosts.size() > count) hosts.erase(hosts.begin() + random_id() % hosts.size());
  return hosts;
}

}  // namespace

HealthMonitor::HealthMonitor(Member& member, Gauges gauges) : member_(member) {
  for (auto& [name, gauge] : gauges) resources_[name].gauge = std::move(gauge);
  member.network().router().on<proto::Probe>(
      net::Allow::kOwnRack, [this](auto& request, net::Call&) { return answer(request); });
}

bool HealthMonitor::Resource::is_suspect() const { return waited > kSuspectAfter; }

// On a host that is short of cores, a ping can wait for seconds behind other messages.
Task<> HealthMonitor::stay_audible() {
  const Duration interval = member_.network().failure_timeout() / 8;
  for (Time last_sent = now();;) {
    co_await member_.changed().until([&] { return member_.is_in_drain(); });
    const Time began = now();
    co_await sleep(interval);
    const bool is_behind =
        now() > began + interval + kSuspectAfter || verdict_.slowness() == proto::SLOW_CORES;
    if (!is_behind || now() < last_sent + 2 * interval) continue;
    member_.network().peers().send_heartbeats();
    last_sent = now();
  }
}

Task<> HealthMonitor::tell_core_wait() {
  for (proto::CoreWait told;;) {
    co_await member_.changed().until([&] { return member_.is_in_drain() || told.us() > 0; });
    Gauge& cores = *resources_.at(proto::SLOW_CORES).gauge;
    const Duration wait = std::max<Duration>(co_await cores.wait_on_waking(kLookEvery), 1us);
    const bool matters = (cores.was_saturated() || wait >= kLongCoreWait) && member_.is_in_drain();
    if (!matters && told.us() == 0) continue;
    told.set_us(matters ? to_microseconds(std::min<Duration>(wait, 1s)) : 0);
    member_.core_wait = told.us() * 1us;
    if (const net::ConnectionPtr leader = member_.leader()) leader->tell(told);
  }
}

Task<> HealthMonitor::run() {
  spawn("telling the core wait", tell_core_wait());
  spawn("sending heartbeats", stay_audible());
  const proto::RackView& view = member_.view();
  for (;; co_await sleep(kLookEvery)) {
    // Without a cap, the leader is new and has not heard of the drains yet.
    if (!member_.is_in_drain() && view.cap_bits_per_second() != 0) {
      verdict_ = {};
      for (auto& [name, resource] : resources_) resource.waited = 0s;
      member_.set_slowness(proto::NOT_SLOW);
    }
    if (!member_.is_in_drain()) {
      co_await member_.changed().wait();
      continue;
    }
    for (const proto::Slowness name : Verdict::kResources) {
      if (const auto error = co_await try_await(look_at(name, resources_.at(name)))) {
        spdlog::debug("probing this host: {}", error->what());
        co_await sleep(kAnswerLasts);
      }
    }
  }
}

Task<> HealthMonitor::look_at(proto::Slowness name, Resource& resource) {
  Gauge& gauge = *resource.gauge;
  const Duration delay = co_await gauge.delay(sound_neighbours());
  const double work = gauge.work_done() - std::exchange(resource.work_done, gauge.work_done());
  const double seconds = to_seconds(now() - std::exchange(resource.looked, now()));
  resource.recent_speed = work / std::max(seconds, 1e-6);
  const bool waits = delay > kLongWait && resource.recent_speed < gauge.ample_speed();
  resource.waited = waits ? resource.waited + delay : 0s;
  // A host that lacks cores cannot tell how fast its link or its disk is.
  const bool can_tell = name == proto::SLOW_CORES || !resources_.at(proto::SLOW_CORES).is_suspect();
  if (!verdict_.wants_probe(name, can_tell && resource.is_suspect(), now())) co_return;
  co_await judge(name, resource);
  // On a host that is short of cores each step takes long, so this one skips the looks between.
  if (name == proto::SLOW_CORES && verdict_.doubts_cores()) co_await judge(name, resource);
}

Task<> HealthMonitor::judge(proto::Slowness name, Resource& resource) {
  const Gauge::Hosts neighbours = draw(sound_neighbours(), kNeighboursAsked);
  if (neighbours.empty()) co_return verdict_.note_probe(name, 0, 0, now());
  const proto::Slowness before = verdict_.slowness();
  const bool was_slow = before == name;
  co_await probe(resource, neighbours, 0s);
  const double own = resource.own.value;
  // Most waits are passing ones, and then the neighbours are spared their probes.
  const bool is_ample = own >= resource.gauge->ample_speed();
  if (!is_ample &&
      now() > resource.neighbours.measured + (was_slow ? kNeighboursSpeedLasts : kAnswerLasts)) {
    const double speed = co_await ask_neighbours(name, neighbours);
    // Their trouble is a reason not to become slow, but is no recovery.
    resource.neighbours = {speed == 0 && was_slow ? resource.neighbours.value : speed, now()};
  }
  const double theirs = is_ample ? 0 : resource.neighbours.value;
  verdict_.note_probe(name, own, theirs, now());
  spdlog::log(verdict_.slowness() == before ? spdlog::level::debug : spdlog::level::warn,
              "this host is {}; a probe for {} gave {:.3g} here, and {:.3g} on its neighbours",
              proto::Slowness_Name(verdict_.slowness()), proto::Slowness_Name(name), own, theirs);
  if (verdict_.slowness() != before) member_.set_slowness(verdict_.slowness());
}

// Sets the resource's own speed, unless that is at most `max_age` old.
Task<> HealthMonitor::probe(Resource& resource, Gauge::Hosts neighbours, Duration max_age) {
  const Semaphore::Permit permit = co_await resource.probing.acquire();
  if (now() < resource.own.measured + max_age) co_return;
  Gauge& gauge = *resource.gauge;
  std::vector<Gauge::Step> steps;
  TaskGroup preparing;
  for (size_t load = resource.loads; load < kLoadsInProbe; ++load) {
    preparing.start([&, load]() -> Task<> {
      Gauge::Step step = co_await gauge.prepare_load(neighbours[load % neighbours.size()]);
      steps.push_back(std::move(step));
    });
  }
  co_await preparing.join();

  const Time began = now();
  const double before = gauge.work_done();
  const auto is_over = [&gauge, began, before] {
    return now() >= began + kLongestProbe || gauge.work_done() >= before + gauge.probe_size();
  };
  const auto failure = std::make_shared<std::optional<Error>>();
  for (Gauge::Step& step : steps) {
    ++resource.loads;
    spawn("probing", [&resource, step = std::move(step), is_over, failure]() -> Task<> {
      while (!*failure && !is_over()) {
        if (auto error = co_await try_await(step())) *failure = std::move(error);
        resource.stepped.notify();
      }
      --resource.loads;
    });
  }
  co_await resource.stepped.until([&] { return *failure || is_over(); }, began + kLongestProbe);
  if (*failure) throw Error(**failure);
  resource.own = {(gauge.work_done() - before) / std::max(to_seconds(now() - began), 1e-6), now()};
}

// Returns the speed that is least likely to change the verdict, since a neighbour may be slow
// without knowing it yet. One that cannot tell counts as 0.
Task<double> HealthMonitor::ask_neighbours(proto::Slowness name, Gauge::Hosts neighbours) {
  std::vector<double> speeds(neighbours.size());
  TaskGroup all;
  for (size_t i = 0; i < neighbours.size(); ++i) {
    all.start([&, i]() -> Task<> {
      proto::Probe request;
      request.set_resource(name);
      request.set_neighbour(neighbours[(i + 1) % neighbours.size()].name());
      net::Network& network = member_.network();
      const auto connection =
          co_await network.shared(neighbours[i].name(), neighbours[i].address());
      const auto reply =
          co_await connection->call<proto::Probed>(request, network.failure_timeout());
      if (reply.speed() > 0) speeds[i] = reply.speed();
    });
  }
  co_await try_await(all.join());
  co_return verdict_.slowness() == name ? std::ranges::max(speeds) : std::ranges::min(speeds);
}

Task<proto::Probed> HealthMonitor::answer(const proto::Probe& request) {
  const auto resource = resources_.find(request.resource());
  const proto::RackView::Host* neighbour = member_.find_host(request.neighbour());
  if (resource == resources_.end() || neighbour == nullptr || !member_.is_in_drain()) {
    throw Error(Error::kConflict, "that probe cannot be run now");
  }
  // In a rack that is overloaded as a whole, probes would only add to the load. They are not needed
  // either, since work that waits gets done as fast as it can be.
  proto::Probed reply;
  if (resource->second.is_suspect()) reply.set_speed(resource->second.recent_speed);
  if (resource->second.is_suspect() || resources_.at(proto::SLOW_CORES).is_suspect())
    co_return reply;
  const Gauge::Hosts neighbours{*neighbour};
  co_await probe(resource->second, neighbours, kAnswerLasts);
  reply.set_speed(resource->second.own.value);
  co_return reply;
}

// The live hosts that are not slow, from the next by name on.
Gauge::Hosts HealthMonitor::sound_neighbours() const {
  Gauge::Hosts hosts;
  std::ranges::copy_if(member_.view().hosts(), std::back_inserter(hosts), [&](const auto& host) {
    return host.slow() == proto::NOT_SLOW && host.name() != member_.name();
  });
  std::ranges::rotate(
      hosts, std::ranges::upper_bound(hosts, member_.name(), {}, &proto::RackView::Host::name));
  return hosts;
}

}  // namespace gangway::rack
