#pragma once

#include <map>

#include "guest/local_guest.h"

namespace gangway::agent {

// The guests' processes on this host, each in a directory named for its instance, from which a
// later daemon can take it over. Loop only.
class LocalGuests {
 public:
  LocalGuests(Path run_dir, guest::Settings settings, uint64_t memory_bytes);

  Task<> adopt_all();

  // Starts a copy, paused. Throws Error::kNoRoom. If there is a `fill`, no daemon will adopt the
  // copy unless that has returned.
  using Fill = std::function<Task<>(guest::LocalGuest&)>;
  Task<std::shared_ptr<guest::LocalGuest>> create(proto::GuestDefinition definition,
                                                  InstanceId instance, guest::Start how,
                                                  Fill fill = {});
  Task<> destroy(std::shared_ptr<guest::LocalGuest> copy);

  // The last move that the copy was an end of, or else its instance. It outlives this daemon.
  void note_move(const guest::LocalGuest& copy, MoveId move) const;
  uint64_t last_move(const guest::LocalGuest& copy) const;

  std::vector<std::shared_ptr<guest::LocalGuest>> all() const;
  std::vector<std::shared_ptr<guest::LocalGuest>> of(const std::string& guest) const;
  std::vector<std::shared_ptr<guest::LocalGuest>> running() const;
  Path directory_of(InstanceId instance) const;

 private:
  std::shared_ptr<guest::LocalGuest> adopt(const Path& directory) const;

  const Path run_dir_;
  const guest::Settings settings_;
  const uint64_t memory_bytes_;
  uint64_t used_bytes_ = 0;
  std::map<InstanceId, std::shared_ptr<guest::LocalGuest>> guests_;
};

}  // namespace gangway::agent
