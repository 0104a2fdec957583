#pragma once

#include <map>

#include "agent/local_guests.h"
#include "ledger/client/fenced_client.h"
#include "proto/rack.pb.h"
#include "vault/disk.h"

namespace gangway::agent {

// The [hooks] table of a host's configuration. An empty command is not run.
struct HookSettings {
  std::vector<std::string> before_move;
  std::vector<std::string> after_move;
  Duration timeout = 20s;
};

bool can_run(const std::string& program);  // as a hook; it blocks

// Runs a site's own commands around each attempt to move a domain away from this host. The guest
// runs meanwhile, so no hook can harm it. It lives as long as the loop runs. Loop only.
//
// Each attempt has a file in data_dir until its second hook has run. So that hook runs at least
// once for every run of the first, even if the daemon or the host restarts in between. If
// data_dir takes no file, or hangs, it goes to run_dir, where it outlasts only the daemon.
class MoveHooks {
 public:
  MoveHooks(HookSettings settings, const Path& data_dir, const Path& run_dir,
            ledger::FencedLedgerClient& ledger, const LocalGuests& guests);

  void start();  // takes over the attempts of earlier daemons
  // For a move that the ledger has as open. Returns why it is vetoed, or an empty text.
  Task<std::string> before_move(proto::MoveOrder order, proto::LibvirtDomain domain);
  // As much of that as is known without running the hook, which may act. It blocks, on any thread.
  std::string foresee_veto() const;
  void note_ended(uint64_t move);  // this host's end of it; it does nothing for any other move

  std::vector<std::string> pending() const;  // the guests whose second hook has yet to end

 private:
  Task<> after_move(proto::HookedMove move);
  bool has_stopped_here(const proto::GuestRecord& record) const;
  Task<> write_note(proto::HookedMove move);
  Task<> on_disk(std::function<void()> work);  // which may go on after this has thrown

  const HookSettings settings_;
  const Path directory_;
  const Path spare_directory_;
  ledger::FencedLedgerClient& ledger_;
  const LocalGuests& guests_;
  const std::shared_ptr<vault::Disk> disk_ = std::make_shared<vault::Disk>();  // of `directory_`
  std::map<uint64_t, proto::HookedMove> pending_;
  CondVar ended_;         // one guest's hooks run in order
  Semaphore running_{8};  // each takes one of the threads that the disks use too
};

}  // namespace gangway::agent
