#pragma once

#include <sys/types.h>

#include <boost/asio/ip/tcp.hpp>

#include "etcd/supervisor/store_directory.h"
#include "etcd/supervisor/supervisor.h"

namespace gangway::etcd {

// A member's three addresses are consecutive ports.
enum class Port { kClients, kPeers, kSupervisor };
std::string address_of(const std::string& client_address, Port port);
std::string peer_url(const std::string& client_address);
std::string client_address_in(const std::string& peer_url);

// This host's etcd: the child process and its directory, DATA_DIR/store. Besides the files of
// StoreDirectory, that has:
//
//   lock            held by the supervisor and its children
//   authority.pem   whose certificates etcd accepts
//   revoked.pem     and which of those it refuses; see revocations.h
//   shown.pem       the certificates that the members have used; see admissions.h
//   admitted.pem    the only ones that etcd accepts from members, while one is shut out
//   run-dir         names the last run_dir, for a supervisor that is started without one
//   writable        is written before a rejoin, to find a disk that has turned read-only
//
// Every call blocks, briefly, and throws Error.
class Member {
 public:
  // etcd listens at `for_peers`: see peer_relay.h.
  Member(const SupervisorSettings& settings, asio::ip::tcp::endpoint for_peers);
  ~Member() { stop(); }

  void start_from_log(proto::StartMember::How how = proto::StartMember::FROM_LOG);
  // Each sets the log aside first. `cluster` is every member that the store has at that moment.
  void start_bootstrap();
  void start_empty(const Members& cluster, std::optional<uint64_t> learner);
  void check_can_start_empty() const;
  void check_can_start_again() const;  // before one that runs is stopped without need
  void stop();
  bool running();
  // These two are of the etcd that runs. The issuer is the one whose certificates it accepts, as
  // PEM.
  pid_t process() const { return child_; }
  const std::string& issuer() const { return issuer_; }
  void note_caught_up();
  // Call it before a start, and as the files change. etcd would fail on ones that are half
  // replaced.
  void use_certificate_of(net::Credentials& credentials) const;
  void follow_revocations() const;
  // From its next start, etcd takes only these certificates for members', if there is a value.
  void admit_only(std::optional<std::string> pem) { admitted_ = std::move(pem); }

  LogEnd log_end();  // only while it is stopped
  StoreDirectory& files() { return files_; }

 private:
  void start(const Members& cluster, const char* how);
  File start_sealer();
  void wait_for_sealer();
  void replace_log();
  Path trusted_authority() const;
  Path file_with(std::string_view name, const std::string& content) const;

  const SupervisorSettings& settings_;
  const asio::ip::tcp::endpoint for_peers_;
  StoreDirectory files_;
  const File merged_list_;      // in memory; see revocations.h
  const File own_certificate_;  // in memory, with its key
  std::optional<std::string> admitted_;
  std::string issuer_;
  File lock_;
  pid_t child_ = 0;
  pid_t sealer_ = 0;
  int deaths_ = 0;  // since it was last up to date
  Time died_at_;
};

}  // namespace gangway::etcd
