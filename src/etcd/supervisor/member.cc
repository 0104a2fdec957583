#include "etcd/supervisor/member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "etcd/supervisor/database.h"
#include "etcd/supervisor/issuer.h"
#include "etcd/supervisor/memory_file.h"
#include "etcd/supervisor/revocations.h"
#include "net/address.h"
#include "net/network.h"

namespace gangway::etcd {
namespace {

constexpr int kCertificateDescriptor = 6;  // in etcd
constexpr std::string_view kRevoked = "revoked.pem";
constexpr int kMaxDeaths = 3;
constexpr Duration kDeathsForgotten = 1min;

constexpr std::array kTuning = {
    // A leader is replaced within a second, and a member that returns does not unseat one.
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote",
    // Every five minutes, history is cut down to this; its space is used again.
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=20000",
    "--quota-backend-bytes=8589934592",
    "--snapshot-count=20000",
    // This check would delay every rejoin by five seconds. The supervisors take turns instead.
    "--strict-reconfig-check=false",
    "--client-cert-auth",
    "--peer-client-cert-auth",
    // A peer is known by its certificate, from whichever of its addresses it happens to call.
    "--experimental-peer-skip-client-san-verification",
    "--logger=zap",
    "--log-outputs=stderr",
    "--log-level=error",
};

// What it prints is empty if etcd is not installed.
void check_installed_etcd() {
  // NOLINTNEXTLINE(cert-env33-c): the command is a constant
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(popen("etcd --version", "re"), pclose);
  if (!pipe) throw system_error("asking etcd for its version");
  std::string printed(kKiB, 0);
  printed.resize(std::fread(printed.data(), 1, printed.size(), pipe.get()));
  check_etcd_version(printed);
}

// The child has `descriptors`, each under its key, and the standard ones. `prepare` runs in it, and
// says whether to go on.
pid_t spawn_child(std::vector<std::string> command, const std::map<int, int>& descriptors,
                  const std::function<bool()>& prepare) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  const int unused = descriptors.rbegin()->first + 1;
  std::map<int, File> copies;  // out of the way of the numbers that they are to get
  for (const auto& [number, from] : descriptors) {
    copies[number] = File(fcntl(from, F_DUPFD_CLOEXEC, unused));
    if (!copies[number]) throw system_error("starting " + command[0]);
  }
  const pid_t child = fork();
  if (child < 0) throw system_error("starting " + command[0]);
  if (child > 0) return child;
  for (const auto& [number, copy] : copies) dup2(copy.descriptor(), number);
  close_range(unused, ~0U, 0);
  if (prepare()) execvp(arguments[0], arguments.data());
  _exit(127);
}

void wait_for_end(pid_t child) {
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
}

std::string add_to_port(const std::string& address, int difference) {
  const size_t colon = address.rfind(':');
  return fmt::format("{}:{}", address.substr(0, colon),
                     std::stoi(address.substr(colon + 1)) + difference);
}

Path run_dir_note(const SupervisorSettings& settings) {
  return settings.data_dir / "store" / "run-dir";
}

// A supervisor that is run by hand uses the service's directory. Otherwise the service would find
// an old seal there, and take the disk for rolled back.
Path run_dir_of(const SupervisorSettings& settings) {
  if (!settings.run_dir.empty() || !exists(run_dir_note(settings))) return settings.run_dir;
  const Path last = read_file(run_dir_note(settings));
  return access(last.c_str(), W_OK) == 0 ? last : Path();
}

void note_run_dir(const SupervisorSettings& settings) {
  const Path note = run_dir_note(settings);
  if (settings.run_dir.empty() || (exists(note) && read_file(note) == settings.run_dir)) return;
  try {
    replace_file(note, settings.run_dir.string());
  } catch (const Error& error) {  // the supervisor must answer on a full disk too
    spdlog::warn("{}", error.what());
  }
}

}  // namespace

std::string address_of(const std::string& client_address, Port port) {
  return add_to_port(client_address, static_cast<int>(port));
}

std::string client_address_in(const std::string& peer_url) {
  return add_to_port(peer_url.substr(peer_url.rfind('/') + 1), -static_cast<int>(Port::kPeers));
}

std::string peer_url(const std::string& client_address) {
  return "https://" + address_of(client_address, Port::kPeers);
}

Member::Member(const SupervisorSettings& settings, asio::ip::tcp::endpoint for_peers)
    : settings_(settings),
      for_peers_(std::move(for_peers)),
      files_(settings.data_dir / "store", run_dir_of(settings), settings.boot_id),
      merged_list_(memory_file("the merged revocation list")),
      own_certificate_(memory_file("the certificate of etcd")) {
  check_installed_etcd();
  std::filesystem::create_directories(files_.path());
  sync_directory(settings.data_dir);
  lock_ = File::open(files_.path() / "lock", O_RDWR | O_CREAT);
  // The etcd of a supervisor that has just been killed takes a moment to die.
  for (const Time deadline = now() + 5s; flock(lock_.descriptor(), LOCK_EX | LOCK_NB) != 0;) {
    if (now() > deadline) {
      throw Error(Error::kConflict, "another supervisor is using {}", files_.path().string());
    }
    std::this_thread::sleep_for(20ms);
  }
  trusted_authority();
  note_run_dir(settings);
}

void Member::use_certificate_of(net::Credentials& credentials) const {
  overwrite(own_certificate_, chain_and_key_in(credentials.context()));
}

void Member::follow_revocations() const {
  if (settings_.tls.revoked.empty()) return;
  show_as_one_list(settings_.tls.revoked, merged_list_, files_.path() / kRevoked);
}

// etcd admits every certificate that its authority signed, so it is given only the one that signs
// control hosts'. The host's file may also have those above it, which sign the other roles.
Path Member::trusted_authority() const {
  return file_with("authority.pem", issuer_in(settings_.tls.certificate));
}

// It is not written again without need, since the supervisor must answer on a full disk too.
Path Member::file_with(std::string_view name, const std::string& content) const {
  Path path = files_.path() / name;
  if (!std::filesystem::exists(path) || read_file(path) != content) replace_file(path, content);
  return path;
}

void Member::start(const Members& cluster, const char* how) {
  GANGWAY_CHECK(child_ == 0);
  const std::string& address = settings_.members.at(settings_.name);
  const auto listen_url = [](const auto& endpoint) {  // etcd listens only on numeric addresses
    return "https://" + net::text_of(endpoint);
  };
  std::vector<std::string> peers;
  for (const auto& [name, at] : cluster) peers.push_back(name + "=" + peer_url(at));

  std::vector<std::string> command = {
      "etcd",
      "--name=" + settings_.name,
      "--data-dir=" + files_.etcd().string(),
      "--listen-client-urls=" + listen_url(net::parse_address(address)),
      "--advertise-client-urls=https://" + address,
      "--listen-peer-urls=" + listen_url(for_peers_),
      "--initial-advertise-peer-urls=" + peer_url(address),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      how,
  };
  const Path authority = trusted_authority();
  issuer_ = read_file(authority);
  const Path of_peers = admitted_ ? file_with("admitted.pem", *admitted_) : authority;
  command.push_back("--trusted-ca-file=" + authority.string());
  command.push_back("--peer-trusted-ca-file=" + of_peers.string());
  const Path own = path_of_inherited(kCertificateDescriptor);
  for (const std::string side : {"--", "--peer-"}) {
    command.push_back(side + "cert-file=" + own.string());
    command.push_back(side + "key-file=" + own.string());
  }
  if (!settings_.tls.revoked.empty()) {
    follow_revocations();
    command.push_back("--client-crl-file=" + (files_.path() / kRevoked).string());
    command.push_back("--peer-crl-file=" + (files_.path() / kRevoked).string());
  }
  command.insert(command.end(), kTuning.begin(), kTuning.end());
  const File lifeline = start_sealer();
  child_ = spawn_child(std::move(command),
                       {{3, lock_.descriptor()},
                        {4, lifeline.descriptor()},
                        {kMergedListDescriptor, merged_list_.descriptor()},
                        {kCertificateDescriptor, own_certificate_.descriptor()}},
                       [parent = getpid()] {
                         prctl(PR_SET_PDEATHSIG, SIGKILL);
                         return getppid() == parent;
                       });
}

// The seal is written when the returned end of a pipe is closed, which etcd's death does. A process
// of its own does that, since etcd also dies when the supervisor does. That process is safe from
// the supervisor's signals before the seal is broken, or a kill in between would cost the vote.
File Member::start_sealer() {
  wait_for_sealer();
  const StoreDirectory::Seal seal = files_.next_seal();
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw system_error("starting etcd");
  const File input(ends[0]);
  File lifeline(ends[1]);
  sealer_ = spawn_child(
      {"/bin/sh", "-c", R"(read -r _; printf %s "$1" >&4; printf %s "$1")", "gangway-seal",
       seal.text},
      {{0, input.descriptor()},
       {1, seal.file.descriptor()},
       {3, lock_.descriptor()},
       {4, seal.expected.descriptor()}},
      [] {
        prctl(PR_SET_PDEATHSIG, SIGCONT);  // if it were left stopped, it would keep the lock
        std::signal(SIGTERM, SIG_IGN);     // systemd sends it to every process of the service
        return setsid() > 0;
      });
  while (getsid(sealer_) != sealer_) {
    if (waitpid(sealer_, nullptr, WNOHANG) != 0) {
      sealer_ = 0;
      throw Error(Error::kFailed, "starting etcd: gangway-seal has ended");
    }
    std::this_thread::sleep_for(1ms);
  }
  StoreDirectory::break_seal(seal);
  return lifeline;
}

void Member::wait_for_sealer() {
  if (sealer_ == 0) return;
  kill(sealer_, SIGCONT);
  wait_for_end(std::exchange(sealer_, 0));
}

void Member::start_from_log(proto::StartMember::How how) {
  // Without a log, etcd would make a new one and use its old identity.
  if (!std::filesystem::exists(files_.etcd() / "member" / "wal")) {
    files_.forget_current();
    throw Error(Error::kNotFound, "the log in {} has gone", files_.path().string());
  }
  check_installed_etcd();  // it may have been upgraded, and must write no log that cannot be read
  if (how == proto::StartMember::PROMOTING) commit_promotion(files_.etcd());
  const bool alone = how == proto::StartMember::ALONE;
  if (alone) commit_whole_log(files_.etcd());
  start(settings_.members, alone ? "--force-new-cluster" : "--initial-cluster-state=existing");
}

void Member::start_bootstrap() {
  replace_log();
  start(settings_.members, "--initial-cluster-state=new");
}

void Member::start_empty(const Members& cluster, std::optional<uint64_t> learner) {
  replace_log();
  if (learner) files_.note_learner(*learner);
  start(cluster, "--initial-cluster-state=existing");
}

void Member::check_can_start_empty() const {
  check_installed_etcd();
  files_.check_room(StoreDirectory::Room::kToRejoin);
  replace_unsynced_file(files_.path() / "writable", "");
}

void Member::check_can_start_again() const {
  files_.check_room(StoreDirectory::Room::kToRun);
  trusted_authority();
}

void Member::replace_log() {
  GANGWAY_CHECK(child_ == 0);
  check_can_start_empty();
  files_.set_log_aside();
  deaths_ = 0;
}

void Member::note_caught_up() {
  deaths_ = 0;
  files_.note_caught_up();
}

void Member::stop() {
  if (!running()) return;
  kill(child_, SIGKILL);  // all that it has acknowledged is on disk
  wait_for_end(std::exchange(child_, 0));
  wait_for_sealer();
}

bool Member::running() {
  int status = 0;
  if (child_ == 0 || waitpid(child_, &status, WNOHANG) == 0) return child_ != 0;
  child_ = 0;
  wait_for_sealer();
  // These two causes say nothing against its files.
  const bool was_killed = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
  if (!was_killed && files_.has_room(StoreDirectory::Room::kToRun)) {
    ++deaths_;
    died_at_ = now();
  }
  if (WIFSIGNALED(status)) {
    spdlog::warn("etcd died of signal {}", WTERMSIG(status));
  } else if (WEXITSTATUS(status) == 127) {
    spdlog::error("etcd cannot be run; install the package etcd-server");
  } else {
    spdlog::warn("etcd ended with status {}", WEXITSTATUS(status));
  }
  return false;
}

// A member whose etcd keeps dying must not keep the others from starting without need. It is tried
// again after a while, since the cause may have passed.
LogEnd Member::log_end() {
  GANGWAY_CHECK(child_ == 0);
  if (now() > died_at_ + kDeathsForgotten) deaths_ = 0;
  LogEnd end = files_.log_end();
  if (deaths_ < kMaxDeaths) return end;
  end.keeps_dying = true;
  if (end.has_history() && has_whole_database(files_.etcd())) return end;
  return {.damaged = true, .has_no_vote = files_.has_no_vote()};
}

}  // namespace gangway::etcd
