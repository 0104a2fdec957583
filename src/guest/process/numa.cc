#include "guest/process/numa.h"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <charconv>

#include "base/error.h"
#include "base/units.h"
#include "guest/process/procfs.h"

namespace gangway::guest {
namespace {

// The kernel takes a set as an array of words, which is how a bitset lies in memory.
constexpr size_t kBitsInSet = 8 * sizeof(NumberSet);
constexpr int kWeightedInterleave = 6;  // Debian 12's headers predate it

thread_local bool is_on_guests_nodes = false;

std::string_view after(std::string_view text, std::string_view label) {
  const size_t at = text.find(label);
  return at == std::string_view::npos ? "" : text.substr(at + label.size());
}

std::string node_file(size_t node, std::string_view name) {
  return procfs::read(fmt::format("/sys/devices/system/node/node{}/{}", node, name)).value_or("");
}

const std::vector<NumberSet>& cores_of_nodes() {
  static const auto* cores = [] {
    auto* found = new std::vector<NumberSet>;  // pools' threads may outlast the statics
    NumberSet left = parse_number_list(procfs::first_line("/sys/devices/system/node/online"));
    for (size_t node = 0; left.any(); left.reset(node++))
      found->push_back(parse_number_list(node_file(node, "cpulist")));
    return found;
  }();
  return *cores;
}

NumberSet find_full_nodes() {
  constexpr uint64_t kReserve = 256 * kMiB;
  thread_local NumberSet full;
  thread_local Time next_look;
  if (now() < next_look) return full;
  next_look = now() + 10ms;
  for (size_t node = 0; node < cores_of_nodes().size(); ++node) {
    const std::string free(after(node_file(node, "meminfo"), "MemFree:"));
    full[node] = std::strtoull(free.c_str(), nullptr, 10) * kKiB < kReserve;
  }
  return full;
}

std::optional<NumaSetting> setting_of_this_thread() {
  NumaSetting own;
  if (::syscall(SYS_sched_getaffinity, 0, sizeof own.cores, &own.cores) < 0 ||
      ::syscall(SYS_get_mempolicy, &own.mode, &own.policy_nodes, kBitsInSet, 0, 0) != 0 ||
      ::syscall(SYS_get_mempolicy, 0, &own.allowed_nodes, kBitsInSet, 0, MPOL_F_MEMS_ALLOWED) != 0)
    return std::nullopt;
  return own;
}

bool apply(const NumaSetting& setting) {
  return ::syscall(SYS_sched_setaffinity, 0, sizeof setting.cores, &setting.cores) == 0 &&
         ::syscall(SYS_set_mempolicy, setting.mode, &setting.policy_nodes, kBitsInSet) == 0;
}

}  // namespace

NumberSet parse_number_list(std::string_view text) {
  NumberSet set;
  for (const char* at = text.begin(); at < text.end(); ++at) {
    size_t first = 0;
    const auto [end, error] = std::from_chars(at, text.end(), first);
    if (error != std::errc()) break;
    size_t last = first;
    at = end < text.end() && *end == '-' ? std::from_chars(end + 1, text.end(), last).ptr : end;
    while (first <= last && first < set.size()) set.set(first++);
    if (at == text.end() || *at != ',') break;
  }
  return set;
}

// A line begins as "55d0c8a00000 bind=static:0-1 file=...". The first mapping is the program's,
// which has no policy of its own, and so shows the thread's.
NumaSetting NumaSetting::parse(const std::string& status, const std::string& numa_maps) {
  constexpr std::pair<std::string_view, int> kModes[] = {
      {"bind", MPOL_BIND},
      {"prefer (many)", MPOL_PREFERRED_MANY},
      {"prefer", MPOL_PREFERRED},
      {"interleave", MPOL_INTERLEAVE},
      {"weighted interleave", kWeightedInterleave}};
  NumaSetting setting{.cores = parse_number_list(after(status, "Cpus_allowed_list:\t")),
                      .allowed_nodes = parse_number_list(after(status, "Mems_allowed_list:\t"))};
  if (setting.allowed_nodes.none()) setting.allowed_nodes.set();  // a kernel without cpusets
  const std::string_view policy = after(numa_maps, " ");
  for (const auto& [name, mode] : kModes) {
    if (!policy.starts_with(name)) continue;
    setting.mode = mode;
    setting.policy_nodes = parse_number_list(after(policy, ":"));
    break;
  }
  return setting;
}

std::optional<NumaSetting> imitate(const NumaSetting& guest, NumaSetting own,
                                   const std::vector<NumberSet>& cores_of_nodes,
                                   const NumberSet& full_nodes) {
  NumberSet near, near_cores;
  for (size_t node = 0; node < cores_of_nodes.size(); ++node) {
    if ((cores_of_nodes[node] & guest.cores).none()) continue;
    near.set(node);
    near_cores |= cores_of_nodes[node];
  }
  const bool is_near = (own.cores & near_cores).any();
  if (is_near) own.cores &= near_cores;

  const bool has_policy = guest.mode != MPOL_DEFAULT;
  const NumberSet permitted = guest.mode == MPOL_BIND ? guest.policy_nodes : guest.allowed_nodes;
  NumberSet wanted = (near & permitted).any() ? near & permitted : permitted;
  if (has_policy && guest.mode != MPOL_BIND) wanted = guest.policy_nodes;
  wanted &= own.allowed_nodes;
  if (wanted.none()) return std::nullopt;

  const auto with = [&](int mode, const NumberSet& nodes) {
    own.mode = mode;
    own.policy_nodes = nodes;
    return own;
  };
  if (has_policy && guest.mode != MPOL_BIND) return with(guest.mode, wanted);
  const bool is_confined = (own.allowed_nodes & ~permitted).any();
  // From a distant core, a policy can say which node is best or which are permitted, but not both.
  const bool has_choice = (own.allowed_nodes & permitted & ~wanted).any();
  if (!is_near && has_choice) {
    const NumberSet with_room = wanted & ~full_nodes;
    if (with_room.any()) return with(MPOL_PREFERRED_MANY, with_room);
    if (!is_confined) return with(MPOL_PREFERRED_MANY, wanted);
  }
  return is_confined ? with(MPOL_BIND, permitted & own.allowed_nodes) : with(MPOL_DEFAULT, {});
}

std::optional<NumaSetting> numa_setting_of(pid_t pid) {
  if (cores_of_nodes().size() < 2) return std::nullopt;
  // To read on would make the kernel count the pages of every mapping.
  std::string first_mapping(128, 0);
  const File maps = File::open(fmt::format("/proc/{}/numa_maps", pid), O_RDONLY);
  first_mapping.resize(
      std::max<ssize_t>(::read(maps.descriptor(), first_mapping.data(), first_mapping.size()), 0));
  const auto status = procfs::read(pid, "status");
  if (!status || first_mapping.empty())
    throw Error(Error::kFailed, "the guest's process has ended");
  return NumaSetting::parse(*status, first_mapping);
}

OnGuestsNodes::OnGuestsNodes(const NumaSetting& guest) {
  if (is_on_guests_nodes) return;
  constexpr char kNoCalls[] = "the kernel refuses its calls of set_mempolicy or sched_setaffinity";
  const auto own = setting_of_this_thread();
  const auto setting = own ? imitate(guest, *own, cores_of_nodes(), find_full_nodes()) : own;
  if (!setting) {
    refusal_ = own ? "its cpuset lacks those nodes; add them to its AllowedMemoryNodes" : kNoCalls;
  } else if (setting != own) {
    before_ = own;
    is_on_guests_nodes = true;
    if (!apply(*setting)) refusal_ = kNoCalls;
  }
}

void OnGuestsNodes::throw_if_refused() const {
  if (refusal_ == nullptr) return;
  throw Error(Error::kNoRoom, "gangwayd cannot put the guest's memory on its NUMA nodes: {}",
              refusal_);
}

OnGuestsNodes::~OnGuestsNodes() {
  if (!before_) return;
  apply(*before_);
  is_on_guests_nodes = false;
}

}  // namespace gangway::guest
