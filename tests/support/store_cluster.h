#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/bytes.h"
#include "ca/authority.h"
#include "etcd/client.h"

namespace gangway {

// Real supervisors with real etcd, named c0, c1, ..., on a loopback address of their own.
class StoreCluster {
 public:
  explicit StoreCluster(int size) : StoreCluster(size, size) {}
  // Only the first machines are started, and they do not list the others.
  StoreCluster(int size, int started) : keepers_(size), boots_(size) {
    for (int i = 0; i < size; ++i) {
      members_[name(i)] = address(20000 + 10 * i);
      authority_.issue({name(i), net::Identity::Role::kControl}, {ip_});
    }
    client_ = &connect(size - 1);
    const etcd::Members listed(members_.begin(), std::next(members_.begin(), started));
    for (int i = 0; i < started; ++i) start(i, "", listed);
  }

  ~StoreCluster() {
    for (size_t i = 0; i < keepers_.size(); ++i) kill(i);
    std::filesystem::remove_all(root_);
  }

  // Whatever a coroutine may still refer to when its test has ended is never destroyed.
  template <typename T, typename... Arguments>
  static T& forever(Arguments&&... arguments) {
    static auto* kept = new std::vector<T*>;
    return *kept->emplace_back(new T(std::forward<Arguments>(arguments)...));
  }

  static std::string name(int member) { return fmt::format("c{}", member); }
  std::string address(int port) const { return fmt::format("{}:{}", ip_, port); }
  Path disk(int member) const { return root_ / name(member); }
  const etcd::Members& members() const { return members_; }
  const ca::Authority& authority() const { return authority_; }
  etcd::Client& etcd() { return *client_; }

  net::Credentials& credentials(const net::Identity& holder) {
    return forever<net::Credentials>(authority_.issue(holder, {ip_}));
  }
  net::Credentials& credentials(int member) {
    const Path certs = root_ / "certs";
    return forever<net::Credentials>(net::TlsFiles{
        certs / "ca.pem", certs / (name(member) + ".pem"), certs / (name(member) + ".key")});
  }
  etcd::Client& connect(int member) { return forever<etcd::Client>(credentials(member), members_); }

  void start(int member, const std::string& abandon = "") { start(member, abandon, members_); }
  void start(int member, const std::string& abandon, const etcd::Members& members) {
    std::vector<std::string> command{TEST_SUPERVISOR, root_, name(member),
                                     std::to_string(boots_[member]), abandon};
    for (const auto& [name, at] : members) command.push_back(name + "=" + at);
    std::vector<char*> arguments;
    for (std::string& argument : command) arguments.push_back(argument.data());
    arguments.push_back(nullptr);
    if ((keepers_[member] = fork()) != 0) return setpgid(keepers_[member], 0), void();
    setpgid(0, 0);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execv(arguments[0], arguments.data());
    _exit(127);
  }

  // Returns once no thread of that member runs. After SIGSTOP they all run on until one of them has
  // taken the signal, and each then finishes a write that it has begun.
  void freeze(int member) {
    signal(member, SIGSTOP);
    for (const Time deadline = now() + 60s; is_running(member); std::this_thread::sleep_for(1ms)) {
      if (now() > deadline) throw Error(Error::kFailed, "{} does not stop", name(member));
    }
  }
  // As on a disk that hangs: its supervisor goes on answering.
  void freeze_etcd(int member) {
    for (const auto& process : std::filesystem::directory_iterator("/proc")) {
      const pid_t pid = std::atoi(process.path().filename().c_str());
      std::string program;
      if (pid > 0 && getpgid(pid) == keepers_[member])
        std::ifstream(process.path() / "comm") >> program;
      if (program == "etcd") ::kill(pid, SIGSTOP);
    }
  }
  void thaw(int member) { signal(member, SIGCONT); }
  void kill(int member) {
    prctl(PR_SET_CHILD_SUBREAPER, 1);  // so as to wait for its etcd too
    signal(member, SIGKILL);
    wait_until_dead(member);
  }
  void wait_until_dead(int member) {
    while (keepers_[member] != 0 && waitpid(-keepers_[member], nullptr, 0) > 0) continue;
    keepers_[member] = 0;
  }
  void wait_until_disk_is_unused(int member) const {
    flock(File::open(disk(member) / "store/lock", O_RDWR).descriptor(), LOCK_EX);
  }
  void cut_power(int member) {
    kill(member);
    ++boots_[member];
  }
  void wipe(int member) {
    cut_power(member);
    std::filesystem::remove_all(disk(member));
  }
  // Supervisors that are started from now on have its new address.
  void replace_machine(int member) {
    wipe(member);
    members_[name(member)] = address(21000 + 10 * member);
    client_ = &connect(member);
  }
  void back_up(int member) {
    freeze(member);
    std::filesystem::copy(disk(member), backup(member), std::filesystem::copy_options::recursive);
    thaw(member);
  }
  void unplug_disk(int member) { std::filesystem::rename(disk(member), backup(member)); }
  void put_back_old_disk(int member) {
    std::filesystem::remove_all(disk(member));
    std::filesystem::rename(backup(member), disk(member));
  }

  // Waits until that many members vote and are up to date. Returns the leader.
  Task<int> healthy(size_t count) {
    for (const Time deadline = now() + 120s; now() < deadline; co_await sleep(20ms)) {
      const auto health = co_await client_->health();
      size_t ready = 0;
      int leader = -1;
      for (size_t i = 0; i < health.size(); ++i) {
        ready += health[i].healthy && std::filesystem::exists(disk(i) / "store" / "current");
        if (health[i].leader) leader = i;
      }
      if (ready >= count && leader >= 0) co_return leader;
    }
    throw Error(Error::kFailed, "the store never had {} healthy members", count);
  }

  Task<> put(std::string key, std::string value) {
    co_await client_->transact({.writes = {{key, value}}}, 60s);
  }
  Task<std::string> get(std::string key, Duration timeout = 60s) {
    co_return (co_await client_->transact({.expect = {{key, 0}}}, timeout)).found[key].value;
  }

 private:
  static Path make_root() {
    std::string pattern = testing::TempDir() + "gangway-store-XXXXXX";
    return mkdtemp(pattern.data());
  }
  void signal(int member, int number) {
    if (keepers_[member] != 0) ::kill(-keepers_[member], number);
  }
  bool is_running(int member) const {
    using Entries = std::filesystem::directory_iterator;
    if (keepers_[member] == 0) return false;
    for (const auto& process : Entries("/proc")) {
      const pid_t pid = std::atoi(process.path().filename().c_str());
      if (pid <= 0 || getpgid(pid) != keepers_[member]) continue;
      std::error_code gone;
      for (Entries thread(process.path() / "task", gone); thread != Entries();
           thread.increment(gone)) {
        std::string stat;
        std::getline(std::ifstream(thread->path() / "stat"), stat);
        const size_t name_end = stat.rfind(") ");
        if (name_end != stat.npos && !std::strchr("TZX", stat[name_end + 2])) return true;
      }
    }
    return false;
  }
  Path backup(int member) const { return root_ / (name(member) + ".old"); }

  const Path root_ = make_root();
  const std::string ip_ =
      fmt::format("127.{}.{}.{}", 1 + random_id() % 250, random_id() % 250, 1 + random_id() % 250);
  const ca::Authority authority_ = ca::Authority::create(root_ / "certs");
  etcd::Members members_;
  std::vector<pid_t> keepers_;
  std::vector<int> boots_;
  etcd::Client* client_;
};

}  // namespace gangway
