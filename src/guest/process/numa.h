// Puts the memory that this daemon makes the kernel allocate for a guest on the NUMA nodes where
// the guest's own process would have put it. The kernel goes by the thread that first touches a
// page: by its core, its memory policy and its cpuset. Any thread may call.
#pragma once

#include <sched.h>

#include <bitset>
#include <optional>
#include <string>
#include <vector>

namespace gangway::guest {

using NumberSet = std::bitset<CPU_SETSIZE * 8>;  // of cores, or of nodes

// Reads a list such as "0-3,8" from the start of the text.
NumberSet parse_number_list(std::string_view text);

// All that decides on which nodes a thread's new pages lie, unless their mapping has a policy.
struct NumaSetting {
  NumberSet cores;
  NumberSet allowed_nodes;  // by its cpuset
  int mode = 0;             // of set_mempolicy()
  NumberSet policy_nodes;

  bool operator==(const NumaSetting&) const = default;

  // From the text of /proc/PID/status, and the first line of numa_maps.
  static NumaSetting parse(const std::string& status, const std::string& numa_maps);
};

// The setting with which a thread that has `own` allocates as one with `guest` does. It never gets
// a core that it lacks, since hosts set cores aside for their guests. Returns nothing if its cpuset
// has none of the guest's nodes. `full_nodes` matters only if no core of `own` is near the guest.
std::optional<NumaSetting> imitate(const NumaSetting& guest, NumaSetting own,
                                   const std::vector<NumberSet>& cores_of_nodes,
                                   const NumberSet& full_nodes);

// The setting of a process's main thread, which is the one that takes in QEMU's own migrations.
// Returns nothing on a host with one node. It blocks, and throws Error.
std::optional<NumaSetting> numa_setting_of(pid_t pid);

// While it lives, this thread allocates as the guest does, and runs on the guest's nodes if it has
// cores there. Only the outermost of a thread does anything, so a thread that works for one guest
// keeps one for all that time, and then pays nothing for each write.
class OnGuestsNodes {
 public:
  explicit OnGuestsNodes(const NumaSetting& guest);
  OnGuestsNodes(const OnGuestsNodes&) = delete;
  OnGuestsNodes& operator=(const OnGuestsNodes&) = delete;
  ~OnGuestsNodes();

  // Throws Error::kNoRoom if this daemon is not allowed to use those nodes.
  void throw_if_refused() const;

 private:
  const char* refusal_ = nullptr;
  std::optional<NumaSetting> before_;
};

}  // namespace gangway::guest
