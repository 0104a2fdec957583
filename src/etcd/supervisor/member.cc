#include "etcd/supervisor/member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "net/network.h"

namespace gangway::etcd {
namespace {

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

// The child dies with the calling thread, and inherits `shared`.
pid_t spawn_child(std::vector<std::string> command, const File& shared) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw system_error("starting etcd");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(shared.descriptor(), STDERR_FILENO + 1);
  fcntl(STDERR_FILENO + 1, F_SETFD, 0);
  close_range(STDERR_FILENO + 2, ~0U, 0);
  if (getppid() == parent) execvp(arguments[0], arguments.data());
  _exit(127);
}

}  // namespace

std::string address_of(const std::string& client_address, Port port) {
  const size_t colon = client_address.rfind(':');
  return fmt::format("{}:{}", client_address.substr(0, colon),
                     std::stoi(client_address.substr(colon + 1)) + static_cast<int>(port));
}

std::string peer_url(const std::string& client_address) {
  return "https://" + address_of(client_address, Port::kPeers);
}

Member::Member(const SupervisorSettings& settings)
    : settings_(settings), directory_(settings.data_dir / "store") {
  check_installed_etcd();
  std::filesystem::create_directories(directory_);
  sync_directory(settings.data_dir);
  lock_ = File::open(directory_ / "lock", O_RDWR | O_CREAT);
  // The etcd of a supervisor that has just been killed takes a moment to die.
  for (const Time deadline = now() + 5s; flock(lock_.descriptor(), LOCK_EX | LOCK_NB) != 0;) {
    if (now() > deadline) {
      throw Error(Error::kConflict, "another supervisor is using {}", directory_.string());
    }
    std::this_thread::sleep_for(20ms);
  }
  trusted_authority();
}

// etcd admits every certificate that its authority signed, so it is given the one that signs
// control hosts' alone, which follows the host's own in its file.
Path Member::trusted_authority() const {
  const std::string chain = read_file(settings_.tls.certificate);
  constexpr std::string_view kBegin = "-----BEGIN CERTIFICATE-----";
  const size_t issuer = chain.find(kBegin, chain.find(kBegin) + 1);
  if (issuer == std::string::npos) {
    throw Error(Error::kInvalid,
                "{} is not a control host's certificate with its issuer; see gangway certs issue "
                "--role control",
                settings_.tls.certificate.string());
  }
  replace_file(directory_ / "authority.pem", chain.substr(issuer));
  return directory_ / "authority.pem";
}

void Member::start(const Members& cluster, const char* state) {
  GANGWAY_CHECK(child_ == 0);
  check_installed_etcd();  // it may have been upgraded, and must write no log that cannot be read
  const std::string& address = settings_.members.at(settings_.name);
  const auto listen_url = [&](Port port) {  // etcd listens only on numeric addresses
    const auto endpoint = net::parse_address(address_of(address, port));
    return fmt::format("https://{}:{}", endpoint.address().to_string(), endpoint.port());
  };
  std::vector<std::string> peers;
  for (const auto& [name, at] : cluster) peers.push_back(name + "=" + peer_url(at));

  std::vector<std::string> command = {
      "etcd",
      "--name=" + settings_.name,
      "--data-dir=" + (directory_ / "etcd").string(),
      "--listen-client-urls=" + listen_url(Port::kClients),
      "--advertise-client-urls=https://" + address,
      "--listen-peer-urls=" + listen_url(Port::kPeers),
      "--initial-advertise-peer-urls=" + peer_url(address),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}", state),
  };
  const Path authority = trusted_authority();
  for (const std::string side : {"--", "--peer-"}) {
    command.push_back(side + "cert-file=" + settings_.tls.certificate.string());
    command.push_back(side + "key-file=" + settings_.tls.key.string());
    command.push_back(side + "trusted-ca-file=" + authority.string());
  }
  if (!settings_.tls.revoked.empty()) {
    command.push_back("--client-crl-file=" + settings_.tls.revoked.string());
    command.push_back("--peer-crl-file=" + settings_.tls.revoked.string());
  }
  command.insert(command.end(), kTuning.begin(), kTuning.end());
  child_ = spawn_child(std::move(command), lock_);
}

void Member::start_from_log() {
  // Without a log, etcd would make a new one and use its old identity.
  if (!std::filesystem::exists(directory_ / "etcd" / "member" / "wal")) {
    set_current(false);
    throw Error(Error::kNotFound, "the log in {} has gone", directory_.string());
  }
  start(settings_.members, "existing");
}

void Member::start_bootstrap() {
  discard_log();
  start(settings_.members, "new");
}

void Member::start_empty(const Members& cluster) {
  discard_log();
  start(cluster, "existing");
}

// By way of a rename, so that a crash cannot leave half a log.
void Member::discard_log() {
  GANGWAY_CHECK(child_ == 0);
  set_current(false);
  const Path log = directory_ / "etcd";
  const Path discarded = directory_ / "discarded";
  std::filesystem::remove_all(discarded);
  if (std::filesystem::exists(log)) std::filesystem::rename(log, discarded);
  std::filesystem::create_directory(log);
  std::filesystem::permissions(log, std::filesystem::perms::owner_all);
  // etcd syncs the folder that holds its log, but not those above it.
  std::filesystem::create_directory(log / "member");
  std::filesystem::permissions(log / "member", std::filesystem::perms::owner_all);
  sync_directory(log);
  sync_directory(directory_);
  std::filesystem::remove_all(discarded);
}

void Member::stop() {
  if (child_ == 0) return;
  kill(child_, SIGKILL);  // all that it has acknowledged is on disk
  while (waitpid(child_, nullptr, 0) < 0 && errno == EINTR) continue;
  child_ = 0;
}

bool Member::running() {
  int status = 0;
  if (child_ == 0 || waitpid(child_, &status, WNOHANG) == 0) return child_ != 0;
  child_ = 0;
  if (WIFSIGNALED(status)) {
    spdlog::warn("etcd died of signal {}", WTERMSIG(status));
  } else if (WEXITSTATUS(status) == 127) {
    spdlog::error("etcd cannot be run; install the package etcd-server");
  } else {
    spdlog::warn("etcd ended with status {}", WEXITSTATUS(status));
  }
  return false;
}

LogEnd Member::log_end() const {
  GANGWAY_CHECK(child_ == 0);
  return read_log_end(directory_ / "etcd");
}

// The file holds the record twice, so that damage shows.
proto::SeenHistory Member::seen_history() const {
  const Path path = directory_ / "etcd" / "history";
  const std::string both = std::filesystem::exists(path) ? read_file(path) : "";
  const std::string first = both.substr(0, both.size() / 2);
  proto::SeenHistory seen;
  if (both != first + first || !seen.ParseFromString(first)) seen.Clear();
  return seen;
}

void Member::save_seen_history(const proto::SeenHistory& seen) const {
  const std::string once = seen.SerializeAsString();
  replace_file(directory_ / "etcd" / "history", once + once);
}

// A copy of the directory that is put back has another inode or another time of birth.
std::string Member::stamp() const {
  struct statx log{};
  const Path path = directory_ / "etcd" / "member" / "wal";
  if (settings_.boot_id.empty() || statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &log) != 0) {
    return "";
  }
  return fmt::format("{} {} {}.{}\n", settings_.boot_id, log.stx_ino, log.stx_btime.tv_sec,
                     log.stx_btime.tv_nsec);
}

bool Member::is_current() const {
  const Path path = directory_ / "current";
  return std::filesystem::exists(path) && !stamp().empty() && read_file(path) == stamp();
}

void Member::set_current(bool current) {
  if (current) return replace_file(directory_ / "current", stamp());
  std::filesystem::remove(directory_ / "current");
}

}  // namespace gangway::etcd
