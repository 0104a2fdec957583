#include "dedup/holder_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <map>
#include <thread>

#include "base/pool.h"

namespace gangway::dedup {
namespace {

constexpr char kProgram[] = "gangway-cache";
// The descriptors of the holder. The first is connected to its daemon.
enum Descriptor : uint8_t { kLifeline = STDERR_FILENO + 1, kListener, kPages, kLabels, kEnd };

constexpr Duration kLookEvery = 100ms;  // at the socket's name
constexpr timeval kAnswersWithin{.tv_sec = 2, .tv_usec = 0};

File checked(int descriptor, const char* doing) {
  if (descriptor < 0) throw system_error(doing);
  return File(descriptor, "a page cache's file");
}

// A message of one byte, with room for the two files beside it.
class Parcel {
 public:
  using Descriptors = std::array<int, 2>;

  static bool send(int socket, Descriptors descriptors) {
    Parcel parcel;
    cmsghdr* header = CMSG_FIRSTHDR(&parcel.message_);
    header->cmsg_len = CMSG_LEN(sizeof descriptors);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    store_at(CMSG_DATA(header), descriptors);
    return ::sendmsg(socket, &parcel.message_, MSG_NOSIGNAL) == 1;
  }
  static std::optional<Descriptors> receive(int socket) {
    Parcel parcel;
    if (::recvmsg(socket, &parcel.message_, MSG_CMSG_CLOEXEC) != 1) return std::nullopt;
    const cmsghdr* header = CMSG_FIRSTHDR(&parcel.message_);
    if (header == nullptr || header->cmsg_len != CMSG_LEN(sizeof(Descriptors))) return std::nullopt;
    return load<Descriptors>(CMSG_DATA(header));
  }

 private:
  char byte_ = 0;
  iovec data_{&byte_, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Descriptors))> control_{};
  msghdr message_{.msg_iov = &data_,
                  .msg_iovlen = 1,
                  .msg_control = control_.data(),
                  .msg_controllen = control_.size()};
};

// ---- The holder

// Returns its connection, or -1. `name` is the socket's file.
int await_next_daemon(const File& name) {
  const auto is_named = [&] {
    struct stat status{};
    return ::fstat(name.descriptor(), &status) == 0 && status.st_nlink > 0;
  };
  for (const Time end = now() + CacheHolder::kHeldFor; now() < end;) {
    if (!is_named()) std::_Exit(0);
    pollfd listener{.fd = kListener, .events = POLLIN};
    if (::poll(&listener, 1, kLookEvery / 1ms) > 0) return ::accept(kListener, nullptr, nullptr);
  }
  return -1;
}

[[noreturn]] void hold_files(const char* socket) {
  ::prctl(PR_SET_NAME, kProgram);
  const File name(::open(socket, O_PATH));
  for (File daemon(kLifeline); daemon;) {
    for (char byte = 0; ::read(daemon.descriptor(), &byte, 1) < 0 && errno == EINTR;) continue;
    daemon = File(await_next_daemon(name));
    if (daemon) Parcel::send(daemon.descriptor(), {kPages, kLabels});
  }
  ::unlink(socket);
  std::_Exit(0);
}

// ---- The daemon

// A memfd would get huge pages only where the administrator has enabled them for all of shmem.
// The calls are made by number, since the C library of Enterprise Linux 9 lacks them.
File mount_private_tmpfs() {
  const File settings = checked(::syscall(SYS_fsopen, "tmpfs", FSOPEN_CLOEXEC), "making a tmpfs");
  for (const auto& [key, value] : {std::pair{"size", "0"}, {"mode", "700"}, {"huge", "advise"}})
    ::syscall(SYS_fsconfig, settings.descriptor(), FSCONFIG_SET_STRING, key, value, 0);
  ::syscall(SYS_fsconfig, settings.descriptor(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  return checked(::syscall(SYS_fsmount, settings.descriptor(), FSMOUNT_CLOEXEC, 0),
                 "mounting a tmpfs");
}

// They are duplicated to numbers above their places first, so that none overwrites another.
void start_holder(const Path& socket, const std::array<const File*, kEnd - kLifeline>& files) {
  std::vector<File> copies;
  copies.reserve(files.size());
  for (const File* file : files)
    copies.push_back(checked(::fcntl(file->descriptor(), F_DUPFD_CLOEXEC, kEnd), "copying a file"));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (size_t i = 0; i < copies.size(); ++i)
    posix_spawn_file_actions_adddup2(&actions, copies[i].descriptor(), kLifeline + i);
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&actions, standard, "/dev/null", O_RDWR, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, kEnd);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::array<const char*, 3> words{kProgram, socket.c_str(), nullptr};
  pid_t child = 0;
  const int code = ::posix_spawn(&child, "/proc/self/exe", &actions, &attributes,
                                 const_cast<char**>(words.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = code;
  if (code != 0) throw system_error("starting the holder of a page cache");
  std::thread([child] {
    while (::waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  }).detach();
}

class HolderProcesses : public CacheHolder {
 public:
  explicit HolderProcesses(Path folder) : path_(std::move(folder)) {
    std::filesystem::create_directories(path_);
    std::filesystem::permissions(path_, std::filesystem::perms::owner_all);
    folder_ = File::open(path_, O_PATH | O_DIRECTORY);
    for (const auto& socket : std::filesystem::directory_iterator(path_))
      left_.insert(socket.path().filename());
  }

  std::set<std::string> left() const override { return left_; }

  Task<CacheFiles> open(std::string gang) override {
    if (left_.erase(gang) > 0) {
      File lifeline = new_socket();
      const auto taken = co_await blocking().run([&] { return take(gang, lifeline); });
      if (taken) {
        lifelines_[gang] = std::move(lifeline);
        co_return CacheFiles{std::make_shared<File>((*taken)[0]),
                             std::make_shared<File>((*taken)[1])};
      }
      drop(gang);
    }
    File labels = checked(::memfd_create(kProgram, MFD_CLOEXEC), "making a page cache");
    co_return CacheFiles{make_scratch(), std::make_shared<File>(std::move(labels))};
  }

  std::shared_ptr<const File> make_scratch() override {
    const int file = ::openat(tmpfs_.descriptor(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
    return std::make_shared<File>(checked(file, "making a page cache"));
  }

  void hold(const std::string& gang, const CacheFiles& files) override {
    if (lifelines_.contains(gang)) return;
    const File listener = new_socket();
    const sockaddr_un address = address_of(gang);
    std::array<int, 2> ends{};
    if (::bind(listener.descriptor(), reinterpret_cast<const sockaddr*>(&address),
               sizeof address) != 0 ||
        ::listen(listener.descriptor(), 1) != 0 ||
        ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
      throw system_error("listening on " + (path_ / gang).string());
    }
    lifelines_[gang] = File(ends[0]);
    const File theirs(ends[1]);
    start_holder(path_ / gang, {&theirs, &listener, files.pages.get(), files.labels.get()});
  }

  void drop(const std::string& gang) override {
    ::unlinkat(folder_.descriptor(), gang.c_str(), 0);
    lifelines_.erase(gang);
    left_.erase(gang);
  }

 private:
  static File new_socket() {
    return checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "making a socket");
  }

  // The folder's own path may be too long for an address.
  sockaddr_un address_of(const std::string& gang) const {
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}",
                     folder_.descriptor(), gang);
    return address;
  }

  std::optional<Parcel::Descriptors> take(const std::string& gang, const File& lifeline) const {
    const int socket = lifeline.descriptor();
    for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
      ::setsockopt(socket, SOL_SOCKET, option, &kAnswersWithin, sizeof kAnswersWithin);
    const sockaddr_un address = address_of(gang);
    if (::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
      return std::nullopt;
    return Parcel::receive(socket);
  }

  const Path path_;
  const File tmpfs_ = mount_private_tmpfs();
  File folder_;
  std::set<std::string> left_;
  std::map<std::string, File> lifelines_;  // by gang
};

}  // namespace

std::unique_ptr<CacheHolder> open_holder_processes(const Path& folder) {
  return std::make_unique<HolderProcesses>(folder);
}

void hold_cache_if_asked(std::span<char*> words) {
  if (words.size() == 2 && std::string_view(words[0]) == kProgram) hold_files(words[1]);
}

}  // namespace gangway::dedup
