// Guests that write to memory, and an observer of them that no daemon can mislead.
#pragma once

#include "sim/world.h"

namespace gangway::sim {

struct GuestState {
  std::string memory;
  std::string devices;
  bool operator==(const GuestState&) const = default;
};

struct GuestProcess;

// One guest, wherever its copies are.
struct Tenant {
  size_t pages = 0;
  Duration between_writes{};
  bool is_incompressible = false;
  // How its memory is written, besides by its processor.
  enum class Devices {
    kSecondMapping,  // that it always has, and that tracking does not see
    kDirectReads,    // which tracking reports when they start, and which land later
    kLateDevice,     // direct reads, a balloon, and now and then a device that comes during a move
  };
  Devices devices = Devices::kSecondMapping;

  GuestState truth;                 // as the copy that ran last has left it
  GuestProcess* runner = nullptr;   // that copy
  std::optional<GuestState> image;  // its state at its last commit
  // Of its last handover.
  uint64_t handed_to = 0;  // an instance
  std::optional<GuestState> uncommitted_image;
  // The source's instance. It stays set if the guest is returned to it, until that copy resumes.
  GuestProcess* paused_copy = nullptr;
  bool writes_to_disk = false;
  bool lost = false;  // a fault has ended the copy that it was entrusted to

  bool is_running() const;
  bool is_paused() const;  // it does not run, though a copy that could is alive
  bool is_throttled() const;
  bool has_paused_copy() const;
  const Machine& machine() const;
};

std::map<std::string, Tenant>& tenants();

void end_guests_on(const Machine& machine);
void crash_a_guest();
void crash_guest_on(const Machine& machine);
void flip_a_bit_in_an_arriving_guest();
size_t live_guest_processes();

}  // namespace gangway::sim
