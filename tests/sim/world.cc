#include "sim/world.h"

#include <spdlog/spdlog.h>

namespace gangway::sim {

World& world() {
  static auto* world = new World;
  return *world;
}

Machine& machine_named(std::string_view name) {
  const auto machine = std::ranges::find(world().machines, name, &Machine::name);
  require(machine != world().machines.end(), "there is no machine \"{}\"", name);
  return *machine;
}

void violation(std::string_view text) {
  spdlog::critical("VIOLATION: {}", text);
  std::fflush(nullptr);
  std::_Exit(1);
}

World::Alarm World::at(Time when, Process* process, std::function<void()> event) {
  const Alarm alarm{std::max(when, time), ++last_event_};
  events_.try_emplace(alarm, process, std::move(event));
  return alarm;
}

bool World::run_until(const std::function<bool()>& condition, Duration longest) {
  constexpr Duration kLookEvery = 10ms;
  for (const Time deadline = time + longest; !condition(); run_for(kLookEvery)) {
    if (time >= deadline) return false;
  }
  return true;
}

void World::run_for(Duration duration) {
  constexpr uint64_t kMaxEventsAtOnce = 1'000'000;
  const Time end = time + duration;
  for (uint64_t at_once = 0; !events_.empty() && events_.begin()->first.first <= end;) {
    auto next = events_.extract(events_.begin());
    at_once = next.key().first == time ? at_once + 1 : 0;
    require(at_once < kMaxEventsAtOnce, "a daemon spins without waiting");
    time = next.key().first;
    run_event(next.mapped().first, std::move(next.mapped().second));
  }
  time = end;
}

void World::run_event(Process* process, std::function<void()> event) {
  if (process == nullptr) return event();
  if (process->dead) return;
  if (process->stopped) return process->postponed.push_back(std::move(event));
  current = process;
  event();
  process->loop.restart();
  process->loop.poll();
  current = nullptr;
}

// Whether its timers or its sockets come first is anybody's guess.
void World::resume(Process& process) {
  process.stopped = false;
  for (auto& event : std::exchange(process.postponed, {})) {
    after(between(0us, 100us), &process, std::move(event));
  }
}

}  // namespace gangway::sim
