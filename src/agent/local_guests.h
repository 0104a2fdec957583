#pragma once

#include <map>
#include <set>

#include "guest/domain_host.h"
#include "guest/local_guest.h"
#include "ledger/client/fenced_client.h"

namespace gangway::agent {

// What a domain may have beyond its size: a display's memory, and firmware.
constexpr uint64_t kDeviceMemory = 512 * kMiB;

// Whether a guest with so many pages needs no more than `bytes` of memory.
inline bool fits_in(uint64_t bytes, const proto::GuestDefinition& guest, size_t pages) {
  const uint64_t all = pages * kPageSize;
  return all - std::min(all, guest.libvirt().unplugged_bytes()) <= bytes + kDeviceMemory;
}

// Starts, adopts and destroys the instances on this host. Each has a directory named after its id,
// from which a later daemon can adopt it. Loop only.
class LocalGuests {
 public:
  // `libvirt` is null on a host without it.
  LocalGuests(Path run_dir, guest::Settings settings, uint64_t memory_bytes,
              guest::DomainHost* libvirt = nullptr);

  // An instance that cannot be adopted may still be running. So nothing may be done about its guest
  // before adopt_rest() has returned, which throws Error::kCorrupt for as long as it fails.
  Task<> adopt_all();
  Task<> adopt_rest(std::string name_or_uuid);  // an emulated guest's name, or a domain's UUID
  std::set<std::string> unadopted() const;      // the emulated guests

  // Starts an instance, paused. Throws Error::kNoRoom. If `fill` is given, a later daemon adopts
  // the instance only if `fill` has returned. `offer` is DomainHost::receive()'s.
  using Fill = std::function<Task<>(guest::LocalGuest&)>;
  Task<std::shared_ptr<guest::LocalGuest>> create(proto::GuestDefinition definition,
                                                  InstanceId instance, guest::Start how,
                                                  Fill fill = {}, std::string offer = {});
  Task<> destroy(std::shared_ptr<guest::LocalGuest> local_guest);
  Task<> forget(std::shared_ptr<guest::LocalGuest> local_guest);  // and leaves its process alone

  // Records the last move in which an emulated guest's instance took part, for later daemons too.
  // Until then, last_move() returns the instance's id.
  void note_move(const guest::LocalGuest& local_guest, MoveId move) const;
  uint64_t last_move(const guest::LocalGuest& local_guest) const;
  // These two record, of an emulated guest's instance, which guest of that name it belongs to, and
  // that it is no spare copy. The second holds until note_move().
  void note_life(const guest::LocalGuest& local_guest, const proto::GuestRecord& record) const;
  void note_running(const guest::LocalGuest& local_guest) const;
  // Whether another guest of that name runs here, as after a reinstall. The record is not about it.
  bool runs_namesake_of(const proto::GuestRecord& record) const;
  // Destroys those namesakes that are known to be what a move of a deleted guest has left behind.
  Task<> end_spare_namesakes(proto::GuestRecord record, ledger::FencedLedgerClient& ledger);

  std::vector<std::shared_ptr<guest::LocalGuest>> all() const;
  std::vector<std::shared_ptr<guest::LocalGuest>> of(
      const std::string& guest) const;     // not domains
  std::set<std::string> emulated() const;  // their names
  std::vector<std::shared_ptr<guest::LocalGuest>> running() const;
  std::shared_ptr<guest::LocalGuest> domain(const std::string& uuid) const;  // null if none
  // Whether create() would find room for an instance that turns out to have so many pages.
  bool could_take(const proto::GuestDefinition& definition, size_t pages) const;
  uint64_t room() const { return memory_bytes_ - std::min(used_bytes_, memory_bytes_); }
  Path directory_of(InstanceId instance) const;

 private:
  uint64_t other_life(guest::LocalGuest& local_guest, const proto::GuestRecord& record) const;
  Task<std::optional<Error>> try_to_adopt(Path directory);
  std::shared_ptr<guest::LocalGuest> adopt(const Path& directory) const;

  const Path run_dir_;
  const guest::Settings settings_;
  const uint64_t memory_bytes_;
  guest::DomainHost* const libvirt_;
  uint64_t used_bytes_ = 0;
  std::map<InstanceId, std::shared_ptr<guest::LocalGuest>> guests_;
  std::map<Path, proto::GuestDefinition> unadopted_;  // by directory
};

}  // namespace gangway::agent
