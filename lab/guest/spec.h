#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace lab {

enum class WriteKind { kPatch, kFresh, kPool, kEcho, kZero, kRevert, kUntracked, kDirect };
constexpr size_t kWriteKinds = 8;

// One guest, as README.md describes it. Rates are in bytes a second, and times in seconds.
struct Spec {
  struct Pool {
    std::string name;
    uint64_t pages = 0;
    double skew = 1;
    double compress = 2;
    double share = 0;  // of this guest's memory
  };
  struct Burst {
    double every = 1;
    double lasts = 0;
    double dirty = 0;
  };

  uint64_t seed = 0;
  std::string name;
  std::string table;
  std::string isolated_tenant;  // empty unless it is isolated
  uint32_t pages = 0;
  double zero = 0;
  std::vector<Pool> pools;
  double compress = 2;
  std::string image;

  double dirty = 0;
  double hot = 0.05;
  std::array<double, kWriteKinds> writes = {0.60, 0.30, 0.04, 0.02, 0.02, 0.02};  // by WriteKind
  Burst burst;
  double busy = 0;  // cores

  bool halts = false;  // a real guest that never runs, and so cannot be slowed
  bool witness = false;
  std::string log;
  std::string side_log;
  std::string counter;
};

// Like everything in this program, they report failure by throwing a std::exception.
Spec parse_spec(const nlohmann::json& json);
Spec read_spec(const std::string& path);

}  // namespace lab
