// The filter of QEMU's migration stream. An input is the size of the pieces in which the stream
// arrives, and the stream.
#include "support/qemu_stream.h"

#include "fuzz/fuzzer.h"
#include "libvirt/qemu/stream.h"

namespace gangway::fuzz {

std::vector<std::string> seeds() {
  QemuStream brief;
  brief.header().command(1).start_ram().part().page("pc.ram", 0, 0).page("pc.bios", 1, 0).close();
  brief.end().page("", 0, 0).close().devices();
  return {"\xff" + QemuStream::typical(), "\3" + brief.bytes};
}

void try_input(Bytes input) {
  if (input.empty()) return;
  const size_t piece = input[0] + 1;
  libvirt::StreamFilter filter(QemuStream::kMemoryBytes);
  for (size_t at = 1; at < input.size(); at += piece) filter.feed(as_text(input).substr(at, piece));
  // Whatever is accepted gives a stream that is well formed, and has nothing more to leave out.
  const std::string result = filter.result();
  libvirt::StreamFilter again(QemuStream::kMemoryBytes);
  try {
    again.feed(result);
    GANGWAY_CHECK(again.result() == result);
  } catch (const Error&) {
    GANGWAY_CHECK(false);
  }
}

}  // namespace gangway::fuzz
