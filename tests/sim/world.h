// A whole cluster in one thread, under one seed. README.md says how it fits together.
#pragma once

#include <deque>
#include <map>
#include <random>
#include <set>

#include "base/async.h"
#include "base/file.h"
#include "proto/rack.pb.h"

namespace gangway::sim {

struct Process;

struct Machine {
  std::string name;  // also its address
  std::string rack;  // empty for a control host
  Process* daemon = nullptr;
  bool has_libvirt = false;
  bool powered = true;
  int boots = 0;
  bool disk_full = false;
  bool disk_stays_full = false;
  // How the disk fails under a live daemon. A sync that fails may lose what it was to save.
  enum DiskFault { kSound, kFailsSyncs, kReadOnly, kDead, kHangs } disk_fault = kSound;
  std::optional<uint64_t> vault_capacity;  // in bytes
  bool disk_damaged = false;               // at some time it has lost or spoiled what it had synced
  Time out_until;                          // it was last off, or out of reach, until then
  int side = 0;                            // of a partition; 0 is with the store
  bool hung = false;  // no work in a pool begins, as if its disk and its guests did not answer
  Duration computing_takes{};  // each piece of it, besides the usual
  bool has_one_core = false;   // so those pieces wait for each other
  Time core_is_busy_until;
  bool refuses_guests = false;  // no guest's devices can be loaded there
  bool mute = false;            // what it sends is lost
  proto::Slowness slowness = proto::NOT_SLOW;
  double link_bytes_per_second = 0;  // of what it sends; 0 for no limit
  Time link_is_busy_until;
  Time link_is_crowded_until;        // and drops all long packets to other racks meanwhile
  std::set<std::string> lost_racks;  // it has no route to these, though it has to all else

  std::string boot_id() const { return fmt::format("{}-boot-{}", name, boots); }
  Path data_dir() const { return Path(name) / "data"; }
  Path run_dir() const { return Path(name) / "run"; }
  Path system_root() const { return Path(name) / "system"; }  // its /proc and its /run
  Path arrivals_log() const { return Path(name) / "arrivals"; }
  bool reaches(const Machine& other) const {
    if (lost_racks.contains(other.rack) || other.lost_racks.contains(rack)) return false;
    return powered && other.powered && (this == &other || (!mute && side == other.side));
  }
};

// One life of a daemon. To kill it is never to run its loop again, so, as with SIGKILL, no
// destructor runs.
struct Process {
  explicit Process(Machine& machine) : machine(machine) {}

  Machine& machine;
  asio::io_context loop{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  bool dead = false;
  bool stopped = false;
  std::deque<std::function<void()>> postponed;  // while it is stopped
};

class World {
 public:
  using Alarm = std::pair<Time, uint64_t>;

  // Runs `event` as part of a process, followed by all that this wakes in it; or, if that is null,
  // as part of the world outside.
  Alarm at(Time when, Process* process, std::function<void()> event);
  Alarm after(Duration delay, Process* process, std::function<void()> event) {
    return at(time + delay, process, std::move(event));
  }
  void cancel(const Alarm& alarm) { events_.erase(alarm); }
  // Returns whether the condition came true in time.
  bool run_until(const std::function<bool()>& condition, Duration longest);
  void run_for(Duration duration);
  void resume(Process& process);

  uint64_t below(uint64_t limit) { return random() % limit; }
  bool one_in(uint64_t odds) { return odds != 0 && below(odds) == 0; }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }
  // Mostly about `usual`; while the weather is rough, now and then up to `worst`.
  Duration delay(Duration usual, Duration worst) {
    return one_in(hiccup_odds) ? between(usual, worst) : between(usual / 4, 2 * usual);
  }

  Time time{1h};
  std::mt19937_64 random;
  uint64_t hiccup_odds = 0;      // 0: never
  bool damages_records = false;  // with --unreadable
  bool stages = false;           // with --staging
  Process* current = nullptr;    // whose code is running
  std::deque<Machine> machines;
  Time vault_written_at;  // on any of them
  Time last_start;        // of a domain, by an administrator or by autostart
  std::function<void(const std::string& guest)> on_pause = [](const std::string&) {};
  std::function<void(const std::string& guest)> on_handover = [](const std::string&) {};
  std::function<void(Machine&)> on_urgent_call = [](Machine&) {};  // before its thread begins
  std::function<void(Machine& destination)> on_load_in_pause = [](Machine&) {};
  std::function<void(const std::string& guest)> on_resume_before_commit = [](const std::string&) {};
  // Gangway has resumed a domain that came from another host, has settled one, or will start one.
  std::function<void(Machine&, const std::string& uuid)> on_entry = [](auto&, auto&) {};
  std::function<void(const std::string& uuid)> on_started = [](auto&) {};  // by Gangway
  std::map<std::string, uint64_t> seen;  // how often each path was taken

 private:
  void run_event(Process* process, std::function<void()> event);

  std::map<Alarm, std::pair<Process*, std::function<void()>>> events_;
  uint64_t last_event_ = 0;
};

World& world();
Machine& machine_named(std::string_view name);

// Counts a path, for the test that rare ones do run.
inline void note(const std::string& path) { ++world().seen[path]; }

// A promise is broken: says so and ends the run.
[[noreturn]] void violation(std::string_view text);
template <typename... Args>
void require(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) violation(fmt::format(otherwise, std::forward<Args>(args)...));
}

}  // namespace gangway::sim
