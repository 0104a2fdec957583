// The stream that a destination makes for its QEMU. An input is the source's DomainState.
#include <sys/mman.h>
#include <unistd.h>

#include "fuzz/fuzzer.h"
#include "libvirt/qemu/domain_memory.h"

namespace gangway::fuzz {
namespace {

using namespace std::string_literals;

const libvirt::DomainMemory& memory() {
  static const auto& made = *[] {
    constexpr size_t kBytes = 4 * kMiB;
    auto* ram = static_cast<char*>(
        ::mmap(nullptr, kBytes + kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    ::mprotect(ram, kBytes, PROT_READ | PROT_WRITE);
    ::madvise(ram, kBytes, MADV_DONTFORK);
    auto* large = new guest::ProcessMemory(guest::Process::open(::getpid()).value(),
                                           {{reinterpret_cast<uintptr_t>(ram), kBytes}});
    auto* with_annex = new libvirt::DomainMemory(
        *large, fmt::format("/proc/self/fd/{}", ::memfd_create("annex", 0)));
    with_annex->fill_annex({{"bios", std::string(kPageSize, 'b')}});
    return with_annex;
  }();
  return made;
}

}  // namespace

std::vector<std::string> seeds() {
  proto::DomainState state;
  state.set_machine("pc-q35-7.2");
  state.set_devices("QEVM\0\0\0\3\4\0\0\0\0\5timer\0\0\0\0\0\0\0\2"s + std::string(25, '~') + '\0');
  (*state.mutable_large_blocks())["pc.ram"] = 4 * kMiB;
  memory().add_small_blocks({{"bios", std::string(kPageSize, 'b') + std::string(kPageSize, 0)}},
                            state);
  const std::string brief = state.SerializeAsString();
  memory().add_small_blocks({{"acpi", std::string(kPageSize, 'a')}}, state);
  return {brief, state.SerializeAsString()};
}

void try_input(Bytes input) {
  proto::DomainState state;
  if (!state.ParseFromArray(input.data(), input.size())) return;
  const libvirt::SmallBlocks small = memory().small_blocks_of(state);
  // Whatever is accepted gives the same blocks when it is sent on.
  proto::DomainState again;
  memory().add_small_blocks(small, again);
  GANGWAY_CHECK(memory().small_blocks_of(again) == small);
  libvirt::make_stream(state.machine(), {state.large_blocks().begin(), state.large_blocks().end()},
                       small, state.devices());
}

}  // namespace gangway::fuzz
