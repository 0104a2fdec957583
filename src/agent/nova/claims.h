#pragma once

#include <map>
#include <set>

#include "base/async.h"
#include "base/file.h"
#include "proto/nova.pb.h"

namespace gangway::agent {

// A source's claims on Nova's migrations (proto/nova.proto). Each is a synced file, so the driver
// learns the one outcome of its migration whichever of the two restarts. Loop only.
//
// A move takes a claim before it writes its move file, and gives the outcome before it removes
// that file. A claim that no move has can therefore be ended here, without the ledger.
class NovaClaims {
 public:
  using State = proto::NovaClaim::State;
  struct Host {
    std::function<bool(const std::string& uuid)> has_move_file;
    std::function<Task<proto::NovaKeeper>(std::string uuid)> ask_ledger;
  };
  NovaClaims(Path directory, Host host);  // it blocks

  Task<proto::NovaClaim> change(proto::ChangeNovaClaim request);  // for the coordinator
  Task<> end_lapsed(Time time);                                   // call it now and then
  std::set<std::string> guests() const;
  std::string guest_of(const std::string& uuid);  // empty without a claim

  // ---- For the driver

  Task<bool> bind(std::string uuid, std::string migration, std::string nova_destination);
  Task<> make_ready(std::string uuid, std::string migration, std::string source_xml,
                    std::string destination_xml);
  Task<State> wait(std::string uuid, std::string migration, State seen, Time deadline);
  Task<> abort(std::string uuid, std::string migration);
  Task<> end(std::string uuid, std::string migration);
  // These instances get no new claim. Nova has no task for attaching a volume or a port.
  Task<> set_busy(std::set<std::string> uuids);

  // ---- For a move

  struct Use {
    Use() = default;
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;

    std::string source_xml, destination_xml;
    std::function<void()> note_arrival;
    // The move replaces this with its own. Until then, a reason is only kept.
    std::function<void(std::string)> cancel = [this](std::string why) { reason = std::move(why); };
    std::string reason;
    std::optional<Error> fault;  // with which the move is to fail, before its move file
  };
  // Throws Error::kConflict unless Nova has prepared that destination.
  Task<std::shared_ptr<Use>> take(std::string uuid, std::string destination);
  Task<> note_outcome(std::string uuid, bool has_moved);

 private:
  struct Entry {
    proto::NovaClaim claim;
    std::weak_ptr<Use> use;
    Time lapses{};
    bool is_withdrawn = false;
    bool may_have_been_used = false;
    bool has_arrived = false;
  };

  Entry* find(const std::string& uuid);
  Entry* find(const std::string& uuid, const std::string& migration);
  State state_of(const std::string& uuid, const Entry* entry) const;
  Task<> open(proto::NovaClaim claim);
  Task<> end_if_withdrawn(std::string uuid);
  Task<> decide(proto::NovaClaim claim, bool has_moved);  // these three need `changing_`
  Task<> store(proto::NovaClaim claim);
  Task<> remove(std::string uuid);

  const Path directory_;
  const Host host_;
  std::map<std::string, Entry> entries_;  // by UUID
  std::set<std::string> busy_;
  Semaphore changing_;
  CondVar changed_;
};

}  // namespace gangway::agent
