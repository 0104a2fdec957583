#include "guest/qemu/qemu.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cmath>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "definition/qemu.h"
#include "guest/qemu/arguments.h"
#include "guest/qemu/monitor.h"
#include "guest/qemu/tap.h"
#include "guest/vmm_process.h"

namespace gangway::guest::qemu {
namespace {

// "stop" does nothing to such a guest, and its device state does not say that it sleeps.
constexpr const char* kSuspended = "it has suspended itself, and a move would wake it";
using Json = Monitor::Json;

constexpr Duration kTimeout = 60s;  // a pause waits for the guest's disks
constexpr size_t kMaxDeviceStateBytes = 16 * kMiB;

// The same place in the build tree and under /usr.
Path preload_library() {
  const Path library = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() /
                       "lib/gangway/libgangway-qemu.so";
  if (!std::filesystem::exists(library)) {
    throw Error(Error::kNotFound, "{} is missing; install Gangway again", library.string());
  }
  return library;
}

// Whoever supplies an image writes its header, and could name another tenant's disk there.
void refuse_images_that_name_files(Monitor& monitor) {
  for (const Json& node : monitor.execute("query-named-block-nodes", {{"flat", true}})) {
    if (node.contains("/image/backing-filename"_json_pointer) ||
        node.contains("/image/format-specific/data/data-file"_json_pointer)) {
      throw Error(Error::kInvalid,
                  "the image of its {} names a backing file or a data file; make it whole with "
                  "`qemu-img convert`",
                  node.value("node-name", "disk"));
    }
  }
}

void configure(Monitor& monitor) {
  refuse_images_that_name_files(monitor);
  Json capabilities;
  // With the second, an instance takes its disks' locks when it runs, not when its state is loaded.
  for (const char* name : {"x-ignore-shared", "late-block-activate"}) {
    capabilities.push_back({{"capability", name}, {"state", true}});
  }
  monitor.execute("migrate-set-capabilities", {{"capabilities", capabilities}});
  // A loaded instance must not draw the guest's packets to itself: the move may yet abort.
  monitor.execute(
      "migrate-set-parameters",
      {{"announce-rounds", 0}, {"max-bandwidth", 1024 * kGiB}, {"downtime-limit", 60000}});
}

// Begins "migrate" or "migrate-incoming".
void begin_migration(Monitor& monitor, const char* command, const File& stream) {
  monitor.execute("getfd", {{"fdname", "state"}}, stream.descriptor());
  monitor.execute(command, {{"uri", "fd:state"}});
}

// Not a socket. QEMU may begin to write before it has answered "migrate", and holds the lock that
// the answer needs while it does: with a socket full, each side would wait for the other.
File make_room_for_state() {
  File file(::memfd_create("device state", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.descriptor(), kMaxDeviceStateBytes) != 0 ||
      ::fcntl(file.descriptor(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK) != 0) {
    throw system_error("making room for QEMU's device state");
  }
  return file;
}

// Returns our end of it.
Socket open_incoming_stream(Monitor& monitor) {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    throw system_error("making a socket for QEMU's device state");
  }
  Socket ours{File(ends[0]), now() + kTimeout};
  begin_migration(monitor, "migrate-incoming", File(ends[1]));
  return ours;
}

bool is_over(const std::string& migration) {
  return migration.empty() || migration == "completed" || migration == "failed" ||
         migration == "cancelled";
}

template <typename Condition>
void wait_until(Condition holds) {
  for (const Time deadline = now() + kTimeout; !holds(); std::this_thread::sleep_for(200us)) {
    if (now() > deadline) throw Error(Error::kUnknown, "QEMU is stuck on its device state");
  }
}

// From any state that this daemon or an earlier one has left. False if it is running already.
bool get_ready_to_run(Monitor& monitor) {
  const std::string status = monitor.query("query-status", "status");
  if (status == "running") return false;
  // QEMU would accept it, and run as soon as a state had been loaded.
  if (status == "inmigrate") throw Error(Error::kConflict, "this instance has no device state");
  // A save that an earlier daemon left unfinished would stop the guest again.
  const auto is_idle = [&] { return is_over(monitor.query("query-migrate", "status")); };
  if (!is_idle()) {
    monitor.execute("migrate_cancel");
    wait_until(is_idle);
  }
  wait_until([&] { return monitor.query("query-status", "status") != "finish-migrate"; });
  return true;
}

class QemuGuest final : public ProcessBackedVmm {
 public:
  using ProcessBackedVmm::ProcessBackedVmm;

  void pause() override {
    with_monitor([](Monitor& monitor) { monitor.execute("stop"); });
  }

  void resume() override {
    with_monitor([&](Monitor& monitor) {
      if (!std::exchange(just_loaded_, false) && !get_ready_to_run(monitor)) return;
      monitor.execute("cont");
      monitor.execute("announce-self",
                      {{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}});
    });
  }

  // QEMU answers "stop" once it has drained its disks' requests.
  bool quiesce() override {
    bool was_running = false;
    with_monitor([&](Monitor& monitor) {
      was_running = monitor.query("query-status", "status") == "running";
      if (!was_running) return;
      monitor.execute("stop");
      monitor.execute("cont");
    });
    return was_running;
  }

  void set_throttle(double share) override {
    Socket socket =
        Socket::connect(vmm_process().directory() / "throttle", SOCK_SEQPACKET, now() + kTimeout);
    socket.send(std::string(1, static_cast<char>(std::clamp(std::lround(share * 100), 0L, 99L))));
    std::string reply;
    if (!socket.receive(reply) || reply != "+") {
      throw Error(Error::kFailed, "this build of QEMU cannot be throttled");
    }
  }

  std::string why_unmovable() override {
    std::string status;
    with_monitor([&](Monitor& monitor) { status = monitor.query("query-status", "status"); });
    return status == "suspended" ? kSuspended : "";
  }

  std::string save_device_state() override {
    std::string state;
    with_monitor([&](Monitor& monitor) {
      just_loaded_ = false;
      // For a running guest, QEMU would choose the time of the pause itself, and would end the
      // pause if this daemon died.
      const std::string status = monitor.query("query-status", "status");
      if (status == "running") {
        throw Error(Error::kConflict, "a running guest's device state cannot be saved");
      }
      if (status == "suspended") throw Error(Error::kConflict, "{}", kSuspended);
      const File file = make_room_for_state();
      begin_migration(monitor, "migrate", file);
      std::string outcome;
      wait_until([&] { return is_over(outcome = monitor.query("query-migrate", "status")); });
      if (outcome != "completed") {
        throw Error(Error::kFailed, "QEMU could not save its device state: {}",
                    monitor.query("query-migrate", "error-desc"));
      }
      const off_t written = ::lseek(file.descriptor(), 0, SEEK_CUR);  // QEMU shares the offset
      state.resize(std::clamp<off_t>(written, 0, kMaxDeviceStateBytes));
      file.read_at(0, {reinterpret_cast<uint8_t*>(state.data()), state.size()});
    });
    return state;
  }

  void load_device_state(std::string_view state) override {
    with_monitor([&](Monitor& monitor) {
      // Closed at once, so that QEMU gives up on a state that is cut short. It exits if it does.
      open_incoming_stream(monitor).send(state);
      wait_until([&] { return monitor.query("query-status", "status") != "inmigrate"; });
      just_loaded_ = true;
    });
  }

 private:
  // Each call has a connection of its own, so none inherits the confusion of one that failed.
  void with_monitor(const std::function<void(Monitor&)>& talk) {
    const std::lock_guard lock(mutex_);
    try {
      Monitor monitor(vmm_process().directory() / "monitor", now() + kTimeout);
      talk(monitor);
    } catch (const Error& error) {
      throw Error(error.kind(), "{}{}", error.what(), vmm_process().output_tail());
    }
  }

  std::mutex mutex_;  // for the monitor, and the next
  // So nothing need be asked before it runs, which would lengthen a pause.
  bool just_loaded_ = false;
};

}  // namespace

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how) {
  definition::check_qemu(definition);
  Launch launch{.command = arguments_for(definition, how),
                .environment = {"LD_PRELOAD=" + preload_library().string()}};
  launch.command.insert(launch.command.begin(), settings.qemu_program);

  std::vector<File> descriptors;  // in the order of Descriptor
  descriptors.push_back(Socket::listen(directory / "throttle", SOCK_SEQPACKET));
  descriptors.push_back(Socket::listen(directory / "monitor", SOCK_STREAM));
  descriptors.push_back(Socket::listen(directory / "console", SOCK_STREAM));
  for (const auto& network : definition.qemu().networks()) {
    descriptors.push_back(open_tap(network.bridge()));
  }
  const auto greet = [&] {
    Monitor monitor(directory / "monitor", now() + kTimeout);
    configure(monitor);
  };
  return std::make_unique<QemuGuest>(VmmProcess::start(settings, directory,
                                                       definition.memory_bytes(), std::move(launch),
                                                       std::move(descriptors), greet));
}

std::unique_ptr<Vmm> adopt(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory) {
  auto vmm_process = VmmProcess::adopt(settings, directory, definition.memory_bytes());
  return vmm_process ? std::make_unique<QemuGuest>(std::move(vmm_process)) : nullptr;
}

}  // namespace gangway::guest::qemu
