#pragma once

#include "control/state/records.h"

namespace gangway::control {

// Says how much of each rack's cap is kept for traffic that has no grant, and which caps are too
// low for that. docs/cap.md explains the numbers. It must not outlive a change of the records.
class Reserves {
 public:
  static constexpr uint64_t kLeastForControlHost = 500'000;  // bytes a second

  explicit Reserves(const Records& records);

  uint64_t of(const std::string& rack, uint64_t cap) const;  // in bytes a second
  // What it needs besides, for its leader to meet so many others at once, as a new one does.
  static uint64_t for_leaders(size_t others, uint64_t cap);
  bool is_outgrown(const std::string& rack, uint64_t cap) const;  // so of() is less than it needs
  // The most room that the cap has for one member to catch up. Empty without a control host.
  std::optional<uint64_t> most_catch_up_room(const std::string& rack, uint64_t cap) const;
  uint64_t lowest_cap(const std::string& rack) const;
  // Each spelling of a rack's name has its own leader, and they share one uplink. This is that
  // spelling's part of the rack's cap: the least that it needs, and of the rest by its hosts.
  uint64_t part_of_spelling(const std::string& rack, uint64_t cap) const;
  // These throw Error::kInvalid, and name the lowest cap that can be kept.
  void check(const std::string& rack, uint64_t cap) const;
  void check(const proto::DrainRecord& drain) const;  // every rack that it may use

  // How many moves the whole cluster may begin in a second. Each costs every control host some
  // traffic of the store, which cannot wait for grants. Infinite if the rack has no control host.
  double moves_a_second(const std::string& rack, uint64_t cap) const;

 private:
  Names spellings_with_hosts(const std::string& rack) const;  // and always that one
  uint64_t lowest_part(const std::string& rack) const;
  uint64_t needed(const std::string& rack, uint64_t cap) const;
  uint64_t largest(const std::string& rack, uint64_t cap) const;  // in a rack with a control host

  const Records& records_;
  uint64_t minority_;                              // of the store's members
  uint64_t catch_up_bytes_;                        // what the store may put on one uplink at once
  std::map<std::string, uint64_t> control_hosts_;  // how many, by rack
};

// The rack that its configuration names, or else the first that is_control_host_in() allows.
// Empty if it stands in none that has hosts.
std::string rack_of_control_host(const Records& records, const std::string& name);

// Compares two addresses. A loopback address is no sign of which machine it is.
bool is_same_machine(std::string_view a, std::string_view b);

}  // namespace gangway::control
