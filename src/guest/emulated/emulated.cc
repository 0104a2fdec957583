#include "guest/emulated/emulated.h"

#include <sys/socket.h>

#include "base/error.h"
#include "guest/emulated/vmm_process.h"
#include "guest/process/socket.h"

namespace gangway::guest::emulated {
namespace {

// Long enough for a guest that reads all of its memory before it answers, on a busy host.
Duration failure_timeout(uint64_t memory_bytes) { return 30s + memory_bytes / (32 * kMiB) * 1s; }

std::string call(const Path& directory, std::string_view request, Duration limit) {
  Socket socket = Socket::connect(directory / "control", SOCK_SEQPACKET, now() + limit);
  socket.send(request);
  std::string reply;
  if (!socket.receive(reply)) throw Error(Error::kUnknown, "the guest's process closed its socket");
  if (reply[0] != '+') {
    throw Error(Error::kFailed, "the guest refused to {}: {}", request.substr(0, request.find(' ')),
                printable(reply.substr(1, 200)));
  }
  return reply.substr(1);
}

class EmulatedGuest final : public ProcessBackedVmm {
 public:
  using ProcessBackedVmm::ProcessBackedVmm;

  void pause() override { ask("pause"); }
  void resume() override { ask("resume"); }
  bool quiesce() override { return ask("quiesce").empty(); }
  void set_throttle(double share) override { ask(fmt::format("slow {}", share)); }
  std::string save_device_state() override { return ask("save"); }
  void load_device_state(std::string_view state) override { ask("load " + std::string(state)); }

 private:
  std::string ask(std::string_view request) {
    return call(vmm_process().directory(), request, failure_timeout(memory().pages() * kPageSize));
  }
};

}  // namespace

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how) {
  Launch launch{.command = {settings.emulated_program}};
  const auto& arguments = definition.emulated().arguments();
  launch.command.insert(launch.command.end(), arguments.begin(), arguments.end());
  launch.command.insert(launch.command.end(), {"--host", settings.host, "--start",
                                               how == Start::kBoot ? "boot" : "empty"});
  std::vector<File> descriptors;
  descriptors.push_back(Socket::listen(directory / "control", SOCK_SEQPACKET));
  const uint64_t size = definition.memory_bytes();
  const auto greet = [&] { call(directory, "hello", 4 * failure_timeout(size)); };
  return std::make_unique<EmulatedGuest>(VmmProcess::start(
      settings, directory, size, std::move(launch), std::move(descriptors), greet));
}

std::unique_ptr<Vmm> adopt(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory) {
  auto vmm_process = VmmProcess::adopt(settings, directory, definition.memory_bytes());
  return vmm_process ? std::make_unique<EmulatedGuest>(std::move(vmm_process)) : nullptr;
}

}  // namespace gangway::guest::emulated
