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
#include "sim/catalog.h"
#include "sim/fakes/heap.h"
#include "sim/world.h"

namespace gangway::sim {
namespace {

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
  namespace sim = gangway::sim;
  sim::Workload workload = sim::all_workloads().front();
  CLI::App* choice = app.add_option_group("Workloads", workload.description)->require_option(0, 1);
  for (const sim::Workload& each : sim::all_workloads().subspan(1))
    choice->add_flag_callback(each.flag, [&] { workload = each; }, each.description);
  std::map<std::string, const sim::Case*> cases;
  for (const sim::Case& each : sim::all_cases()) cases[each.name] = &each;
  const auto choose_case = [&](const std::string& name) {
    const sim::Case& chosen = *cases.at(name);
    workload = {"", "", chosen.run, {&chosen.path, 1}, sim::kSeedsOfACase};
  };
  choice->add_option_function<std::string>("--case", choose_case, "One scripted order of faults")
      ->check(CLI::IsMember(cases));
  // These two add to a workload. They are off because each changes every seed's story. See
  // journal/missing-answers.md, where the first found four bugs, and journal/staging.md.
  app.add_flag("--unreadable", sim::world().damages_records,
               "Alone, or with --administrators or --standstills: records are unreadable at times");
  app.add_flag("--staging", sim::world().stages,
               "Alone, or with --emulated or --steering: each rack is staged before its drain");
  CLI11_PARSE(app, argc, argv);

  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  return sim::run_seeds(workload, first, count, jobs);
}
