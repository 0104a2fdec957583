#include "agent/console.h"

#include <fcntl.h>

#include "base/file.h"
#include "base/pool.h"

namespace gangway::agent {
namespace {

constexpr uint64_t kMaxPieceBytes = 64 * kKiB;
constexpr Duration kMaxWait = 2s;
constexpr Duration kLookAgain = 100ms;

proto::ConsoleOutput read_piece(const proto::ReadConsole& request) {
  // The guests' user can write there, and might leave a link to a file that only the daemon may
  // read.
  const File log = File::open(request.path(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  const uint64_t size = log.size();
  uint64_t offset = request.offset() <= size ? request.offset() : 0;  // or it has been rotated
  if (request.tail()) offset = size - std::min(size, kMaxPieceBytes);
  const Buffer piece(kMaxPieceBytes);
  proto::ConsoleOutput output;
  output.set_output(std::string(as_text(piece.span().first(log.read_at(offset, piece.span())))));
  output.set_next_offset(offset + output.output().size());
  return output;
}

}  // namespace

Task<proto::ConsoleOutput> read_console(proto::ReadConsole request) {
  const Time deadline = now() + std::min<Duration>(request.wait_ms() * 1ms, kMaxWait);
  for (;; co_await sleep(kLookAgain)) {
    const auto output = co_await blocking().run([&] { return read_piece(request); });
    if (!output.output().empty() || now() >= deadline) co_return output;
  }
}

}  // namespace gangway::agent
