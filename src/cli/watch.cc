#include "cli/watch.h"

#include <absl/strings/str_split.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/asio/signal_set.hpp>

#include "base/names.h"
#include "cli/drain_text.h"
#include "cli/staging_text.h"
#include "cli/text.h"

namespace gangway::cli {
namespace {

// The last lines of a terminal, which can be drawn over.
class Screen {
 public:
  void draw(const std::string& text) {
    winsize size{};
    if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) size = {24, 80};
    std::vector<std::string> lines = absl::StrSplit(printable(text), '\n');
    // A line that wrapped, or scrolled away, could not be found again.
    lines.resize(std::min<size_t>(lines.size(), size.ws_row) - 1);

    std::string output = height_ > 0 ? fmt::format("\x1b[{}F", height_) : "";
    for (const std::string& line : lines) {
      output += fmt::format("{}\x1b[K\n", clipped(line, size.ws_col - 1));
    }
    fmt::print("{}\x1b[J", output);
    height_ = lines.size();
  }

 private:
  size_t height_ = 0;
};

}  // namespace

Progress progress_for(bool json) {
  return json ? Progress::kNone : isatty(STDOUT_FILENO) != 0 ? Progress::kScreen : Progress::kLines;
}

api::Drain watch(Client& client, api::Drain drain, Progress progress) {
  asio::signal_set interrupt(loop(), SIGINT);
  interrupt.async_wait([id = drain.id(), what = is_staging(drain) ? "staging" : "drain"](
                           const boost::system::error_code& cancelled, int signal) {
    if (cancelled) return;
    fmt::print(stderr,
               "\nDetached. The {1} goes on.\n"
               "  To watch it:   gangway drains watch {0}\n"
               "  To cancel it:  gangway drains cancel {0}\n",
               id, what);
    std::_Exit(128 + signal);
  });

  Screen screen;
  const auto usual_notice = client.on_delay;
  if (progress == Progress::kScreen) {
    client.on_delay = [&](const std::string& last_error) {
      screen.draw(progress_screen(drain) + "\n  " + last_error + "\n");
      std::fflush(stdout);
    };
  }
  if (progress != Progress::kNone) fmt::print("{}", printable(headline(drain)));
  const auto kind = drain.kind();
  while (drain.state() != proto::DrainRecord::FINISHED && drain.kind() == kind &&
         !is_staged(drain)) {
    if (progress == Progress::kScreen) screen.draw(progress_screen(drain));
    if (progress == Progress::kLines) fmt::print("{}", printable(progress_line(drain)));
    std::fflush(stdout);
    // The reply comes early if the drain ends, so a long wait costs no time.
    const Duration wait = progress == Progress::kScreen ? 250ms : 2s;
    drain =
        client.call<api::Drain>(fmt::format("GET /v1/drains/{}?wait_ms={}", drain.id(), wait / 1ms),
                                api::Empty(), {.reply = wait + 2s, .for_ever = true});
  }
  if (progress == Progress::kScreen) screen.draw("");
  client.on_delay = usual_notice;
  return drain;
}

}  // namespace gangway::cli
