// gangway-sim: see README.md.
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <fstream>
#include <thread>

#include "sim/answers.h"
#include "sim/domains.h"
#include "sim/fakes/heap.h"
#include "sim/lost_hosts.h"
#include "sim/workload.h"
#include "sim/world.h"

namespace gangway::sim {
namespace {

// A thousand seeds that miss one of these have not tested what they are thought to.
constexpr std::array kRarePaths = {
    "a base was in another guest",
    "a base was in the same guest",
    "a base was missing or wrong",
    "a replica of an image was made again",
    "a coordinator was asked after it had been replaced",
    "a drain filled a vault",
    "a guest resumed at its source",
    "a guest was rebooted",
    "a guest was restored",
    "a guest was restored from its paused instance",
    "a guest was slowed",
    "a host disputed the store",
    "a loss of power dropped unsynced writes",
    "a move lost both its copies before its commit",
    "a move was aborted: CANCELLED",
    "a move was aborted: NO_ROOM",
    "a move was aborted: PAUSE",
    "a move was redirected after pages had crossed",
    "a move was redirected in its rounds",
    "a page crossed as a delta",
    "a page was resent, and counted",
    "a pause read all memory",
    "a pause read only what was written",
    "a pause was cancelled",
    "a direct read landed after the scan that reported it",
    "a device came during a move",
    "a page was discarded during a move",
    "an image had a patch",
    "an image was saved by repair",
    "a paused guest was adopted",
    "a rack's leader was challenged",
    "a rack's leader was replaced",
    "a cache was loaded again after a compaction",
    "a slow host was noticed",
    "a source failed before its check",
    "a transaction took effect after its caller had gone",
    "fault: a coordinator without racks",
    "fault: a host without a mark met a wrong store",
    "fault: an empty store",
    "fault: disk that fails its syncs",
    "fault: disk that hangs",
    "fault: disk that is dead",
    "fault: disk that is read-only",
    "fault: an older store",
    "pages were lost in flight",
    "the coordinator was replaced",
    "the sweep found a missed write",
};

// The same for a hundred seeds of --stalls.
constexpr std::array kStallPaths = {"a drain stalled, and gave up",
                                    "a slow drain outlasted the limit"};

// The same for three hundred seeds of --domains.
constexpr std::array kDomainPaths = {"a destination gave a domain back",
                                     "a domain returned from a host that was off",
                                     "a held domain was adopted",
                                     "a rack was called safe",
                                     "a suspended domain moved",
                                     "others migrated a domain",
                                     "others stopped a moving domain",
                                     "a move file refused a start",
                                     "a move's winner made up for an autostart",
                                     "others edited a moving domain",
                                     "fault: blackout",
                                     "a guest was listed as paused",
                                     "a guest was listed as suspended",
                                     "others migrated a domain in a rack that was cut off"};

// The same for two hundred seeds of --lost-hosts.
constexpr std::array kLostHostPaths = {
    "a domain returned from a host that was off", "a domain was settled", "a settle was refused",
    "a lost host was forgotten", "a move's winner made up for an autostart"};

// The same for thirty seeds of --full-uplinks.
constexpr std::array kFullUplinkPaths = {"an uplink was over 80% full"};

// The same for twenty seeds of --dead-disk.
constexpr std::array kDeadDiskPaths = {"an image was given up"};

// The same for fifty seeds of --standstills.
constexpr std::array kStandstillPaths = {"a guest was listed as paused"};

// The same for twenty seeds of --throttles.
constexpr std::array kThrottlePaths = {"a throttled guest stayed"};

// The same for two hundred seeds of --steering.
constexpr std::array kSteeringPaths = {"a drain with no fault was cancelled",
                                       "a drain with no fault was paused",
                                       "a stream stood still on a crowded link"};

struct Workload {
  void (*run)(uint64_t seed);
  std::span<const char* const> rare_paths;
  uint64_t seeds_for_rare_paths;
};

class WhoAndWhen : public spdlog::custom_flag_formatter {
  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& to) override {
    const Process* process = world().current;
    fmt::format_to(std::back_inserter(to), "{:9.4f} {:3}", to_seconds(now() - Time(1h)),
                   process != nullptr ? process->machine.name : "");
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<WhoAndWhen>();
  }
};

Path directory_of(const Path& root, uint64_t seed) { return root / fmt::format("{:020}", seed); }

// Each seed has a process of its own, since a simulated daemon is never torn down.
[[noreturn]] void run_seed(const Workload& workload, const Path& root, uint64_t seed,
                           bool verbose) {
  constexpr rlimit kCpuSeconds{120, 120};
  setrlimit(RLIMIT_CPU, &kCpuSeconds);
  std::filesystem::create_directory(directory_of(root, seed));
  std::filesystem::current_path(directory_of(root, seed));
  start_repeatable_heap();
  // The same is logged either way, or a replay would not allocate as the first run did.
  if (!verbose) GANGWAY_CHECK(std::freopen("log", "w", stdout) && dup2(1, 2) == 2);
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<WhoAndWhen>('*').set_pattern("%* %v");
  spdlog::set_default_logger(spdlog::stdout_logger_st("sim"));
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::debug);

  world().after(0s, nullptr, audit_the_answers);
  workload.run(seed);
  std::ofstream paths("paths");
  for (const auto& [path, count] : world().seen) paths << path << '\n';
  paths.close();
  std::_Exit(0);
}

std::string last_line_of(const Path& file) {
  std::ifstream lines(file);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last;
}

int run_seeds(const Workload& workload, uint64_t first, uint64_t count, size_t jobs) {
  std::string pattern = "/dev/shm/gangway-sim-XXXXXX";
  const Path root = mkdtemp(pattern.data());
  std::map<pid_t, uint64_t> running;
  std::map<std::string, uint64_t> seeds_by_path;
  uint64_t failures = 0;
  for (uint64_t next = first; next < first + count || !running.empty();) {
    if (next < first + count && running.size() < jobs) {
      std::fflush(nullptr);
      const pid_t child = fork();
      if (child == 0) run_seed(workload, root, next, count == 1);
      running[child] = next++;
      continue;
    }
    int status = 0;
    const uint64_t seed = running.extract(wait(&status)).mapped();
    const Path directory = directory_of(root, seed);
    if (status != 0) {
      ++failures;
      fmt::print("seed {} failed ({}): {:.300}\n", seed,
                 WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "replay it with --seed",
                 last_line_of(directory / "log"));
    }
    std::ifstream paths(directory / "paths");
    for (std::string path; std::getline(paths, path);) ++seeds_by_path[path];
    std::filesystem::remove_all(directory);
  }
  std::filesystem::remove_all(root);

  for (const auto& [path, seeds] : seeds_by_path) fmt::print("{:7} {}\n", seeds, path);
  fmt::print("{} of {} seeds failed\n", failures, count);
  for (const char* path : workload.rare_paths) {
    if (count < workload.seeds_for_rare_paths || seeds_by_path.contains(path)) continue;
    fmt::print("no seed took this path: {}\n", path);
    ++failures;
  }
  return failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace gangway::sim

int main(int argc, char** argv) {
  uint64_t first = 1;
  uint64_t count = 1;
  cpu_set_t cores;
  size_t jobs = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  CLI::App app("Runs Gangway's daemons in a simulated cluster, and checks the promises.");
  app.add_option("--seed", first, "The first seed");
  app.add_option("--seeds", count, "How many; a single one prints its log");
  app.add_option("--jobs", jobs, "How many at a time")->check(CLI::PositiveNumber);
  // Each flag below draws another kind of run, and is off because it replaces the ordinary one. Use
  // it for a campaign after a change to what it tests. What each has found is in journal/:
  //   --stalls       five seeds showed a drain that outlasted its limit (stalls.md, and
  //                  bugs/drain-outlasts-its-limit-on-a-hung-mirror.md)
  //   --domains      14 of its first 200 seeds failed (libvirt-domains.md)
  //   --dead-disk    all 20 seeds fail without bugs/move-behind-a-dead-disk-never-commits.md's fix
  //   --full-uplinks nothing yet (bugs/simulator-fills-an-uplink-only-by-chance.md)
  //   --standstills  not measured (bugs/guest-that-stands-still-is-listed-as-running.md)
  //   --unreadable   four bugs (missing-answers.md)
  //   --staging      see staging.md
  //   --steering     not measured (resends.md)
  bool stalls = false;
  app.add_flag("--stalls", stalls, "Faults that last until the drain ends, and very slow drains");
  bool domains = false;
  app.add_flag("--domains", domains, "libvirt's domains, and an administrator who uses virsh");
  bool lost_hosts = false;
  app.add_flag("--lost-hosts", lost_hosts, "A host is lost in a move, and its domain is settled");
  bool dead_disk = false;
  app.add_flag("--dead-disk", dead_disk, "A destination's disk fails for good, and its mirror too");
  bool full_uplinks = false;
  app.add_flag("--full-uplinks", full_uplinks, "Ordinary faults, while pages fill most of the cap");
  bool standstills = false;
  app.add_flag("--standstills", standstills, "Long faults in a pause, which leave the hosts live");
  app.add_flag("--unreadable", gangway::sim::world().damages_records,
               "With --domains or --standstills: records are unreadable for a while");
  app.add_flag("--staging", gangway::sim::world().stages,
               "Alone, or with --domains or --steering: each rack is staged before its drain");
  bool steering = false;
  app.add_flag("--steering", steering, "No faults, but pauses, cancellations and slow links");
  bool throttles = false;
  app.add_flag("--throttles", throttles, "The move of a throttled guest ends, and the guest stays");
  CLI11_PARSE(app, argc, argv);

  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  namespace sim = gangway::sim;
  if (steering)
    return sim::run_seeds({sim::run_steering_workload, sim::kSteeringPaths, 200}, first, count,
                          jobs);
  if (throttles)
    return sim::run_seeds({sim::run_throttle_workload, sim::kThrottlePaths, 20}, first, count,
                          jobs);
  const auto fill = [](uint64_t seed) { sim::run_workload(seed, true); };
  if (full_uplinks) return sim::run_seeds({fill, sim::kFullUplinkPaths, 30}, first, count, jobs);
  const auto ordinary = [](uint64_t seed) { sim::run_workload(seed, false); };
  if (dead_disk)
    return sim::run_seeds({sim::run_dead_disk_workload, sim::kDeadDiskPaths, 20}, first, count,
                          jobs);
  if (standstills)
    return sim::run_seeds({sim::run_standstill_workload, sim::kStandstillPaths, 50}, first, count,
                          jobs);
  const auto workload = stalls ? sim::Workload{sim::run_stall_workload, sim::kStallPaths, 100}
                        : lost_hosts
                            ? sim::Workload{sim::run_lost_host_workload, sim::kLostHostPaths, 200}
                        : domains ? sim::Workload{sim::run_domain_workload, sim::kDomainPaths, 300}
                                  : sim::Workload{ordinary, sim::kRarePaths, 1000};
  return sim::run_seeds(workload, first, count, jobs);
}
