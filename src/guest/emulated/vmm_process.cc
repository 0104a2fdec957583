#include "guest/emulated/vmm_process.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/process/socket.h"

namespace gangway::guest {
namespace {

// Open at both ends and never blocking, so that printing can neither kill nor stall the process.
File open_output(const Path& directory) {
  return File::open(directory / "output", O_RDWR | O_NONBLOCK);
}

std::string tail_of(const File& output) {
  std::string text(64 * kKiB, 0);  // all that the pipe can hold
  text.resize(std::max<ssize_t>(0, ::read(output.descriptor(), text.data(), text.size())));
  constexpr size_t kKept = 300;  // a record's reason is short, and warnings come before the error
  if (text.size() > kKept) text = "..." + text.substr(text.size() - kKept);
  return text.empty() ? "" : "; it said: " + printable(std::move(text));
}

Block find_ram(const Process& process, uint64_t bytes) {
  const std::vector<Block> blocks = find_ram_blocks(process);
  if (std::ranges::count(blocks, bytes, &Block::bytes) != 1) {
    throw Error(Error::kInvalid, "its definition and its process differ in memory");
  }
  return *std::ranges::find(blocks, bytes, &Block::bytes);
}

}  // namespace

std::unique_ptr<VmmProcess> VmmProcess::start(const Settings& settings, const Path& directory,
                                              uint64_t memory_bytes, Launch launch,
                                              std::vector<File> descriptors,
                                              const std::function<void()>& talk) {
  if (::mkfifo((directory / "output").c_str(), 0600) != 0) {
    throw system_error("preparing " + directory.string());
  }
  const File output = open_output(directory);
  launch.user = settings.user;
  launch.output = output.descriptor();
  for (const File& file : descriptors) launch.descriptors.push_back(file.descriptor());

  try {
    const Process process = Process::launch(launch, directory / "process");
    descriptors.clear();  // so that its sockets refuse us if it dies
    talk();
    auto started = std::make_unique<VmmProcess>(settings, directory, memory_bytes, process);
    File::open(directory / "ready", O_WRONLY | O_CREAT);
    return started;
  } catch (const Error& error) {
    if (const auto process = Process::find(directory / "process")) process->kill();
    throw Error(error.kind(), "starting its process: {}{}", error.what(), tail_of(output));
  }
}

std::unique_ptr<VmmProcess> VmmProcess::adopt(const Settings& settings, const Path& directory,
                                              uint64_t memory_bytes) {
  const std::optional<Process> process = Process::find(directory / "process");
  if (!process) return nullptr;
  if (!std::filesystem::exists(directory / "ready")) {
    process->kill();
    return nullptr;
  }
  return std::make_unique<VmmProcess>(settings, directory, memory_bytes, *process);
}

VmmProcess::VmmProcess(const Settings& settings, Path directory, uint64_t memory_bytes,
                       const Process& process)
    : directory_(std::move(directory)),
      output_(open_output(directory_)),
      memory_(process, {find_ram(process, memory_bytes)}, settings.track_writes) {}

std::string VmmProcess::output_tail() const { return tail_of(output_); }

}  // namespace gangway::guest
