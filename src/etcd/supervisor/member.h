#pragma once

#include <sys/types.h>

#include "etcd/supervisor/supervisor.h"
#include "etcd/supervisor/wal.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

// A member's three addresses are consecutive ports.
enum class Port { kClients, kPeers, kSupervisor };
std::string address_of(const std::string& client_address, Port port);
std::string peer_url(const std::string& client_address);

// This host's etcd: the child process and its directory, DATA_DIR/store.
//
//   lock            held by the supervisor and its child
//   etcd/           etcd's own, but for etcd/history: see seen_history()
//   authority.pem   whose certificates etcd accepts
//   current         see is_current()
//
// Every call blocks, briefly, and throws Error.
class Member {
 public:
  explicit Member(const SupervisorSettings& settings);
  ~Member() { stop(); }

  void start_from_log();
  // Each discards the log first. `cluster` is every member that the store has at that moment.
  void start_bootstrap();
  void start_empty(const Members& cluster);
  void stop();
  bool running();

  LogEnd log_end() const;  // only while it is stopped

  // Which store the log belongs to, and how far that store had come. It is discarded with the log.
  // Empty if it was never saved, or is damaged. Any thread may save it.
  proto::SeenHistory seen_history() const;
  void save_seen_history(const proto::SeenHistory& seen) const;

  // Whether the disk is known to be as etcd left it: the member was up to date earlier in this
  // boot, in this very directory. It may then start again as it is, like any Raft member.
  bool is_current() const;
  void set_current(bool current);

 private:
  void start(const Members& cluster, const char* state);
  void discard_log();
  std::string stamp() const;
  Path trusted_authority() const;

  const SupervisorSettings& settings_;
  const Path directory_;
  File lock_;
  pid_t child_ = 0;
};

}  // namespace gangway::etcd
