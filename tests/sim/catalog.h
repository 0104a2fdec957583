// The kinds of run among which the command line chooses.
#pragma once

#include <cstdint>
#include <span>

namespace gangway::sim {

struct Workload {
  const char* flag;
  const char* description;
  void (*run)(uint64_t seed);
  // So many seeds that miss one of these paths have not tested what they are thought to.
  std::span<const char* const> rare_paths;
  uint64_t seeds_for_rare_paths;
};

std::span<const Workload> all_workloads();  // the first is the default, and has no flag

// A scripted case, of cases.h. A run of kSeedsOfACase seeds must take its path.
struct Case {
  const char* name;
  void (*run)(uint64_t seed);
  const char* path;
};
constexpr uint64_t kSeedsOfACase = 10;

std::span<const Case> all_cases();

}  // namespace gangway::sim
