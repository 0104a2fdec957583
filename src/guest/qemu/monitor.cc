#include "guest/qemu/monitor.h"

#include <sys/socket.h>

#include "base/error.h"

namespace gangway::guest::qemu {
namespace {

constexpr size_t kMaxMessageBytes = 64 * kKiB;
constexpr int kDeepestMessage = 16;

std::string text_at(const Monitor::Json& object, const std::string& key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? printable(found->get<std::string>()) : "";
}

}  // namespace

Monitor::Monitor(const Path& socket, Time deadline)
    : socket_(Socket::connect(socket, SOCK_STREAM, deadline)), deadline_(deadline) {
  // A byte that JSON forbids discards whatever half of a command an earlier daemon left.
  socket_.send("\xff");
  execute("qmp_capabilities");
}

void Monitor::set_deadline(Time deadline) {
  deadline_ = deadline;
  socket_.set_deadline(deadline);
}

Monitor::Json Monitor::next_message() {
  size_t end = 0;
  while ((end = received_.find('\n')) == std::string::npos) {
    if (received_.size() > kMaxMessageBytes)
      throw Error(Error::kUnknown, "QEMU sent a malformed message");
    if (!socket_.receive(received_))
      throw Error(Error::kUnknown, "QEMU closed its monitor connection");
  }
  const auto shallow = [](int depth, Json::parse_event_t, Json&) {
    return depth < kDeepestMessage;
  };
  Json message = Json::parse(received_.substr(0, end), shallow, false);
  received_.erase(0, end + 1);
  return message;
}

Monitor::Json Monitor::execute(const std::string& command, const Json& arguments, int descriptor) {
  const uint64_t id = ++last_id_;
  socket_.send(Json{{"execute", command}, {"arguments", arguments}, {"id", id}}.dump(), descriptor);
  do {
    Json message = next_message();
    if (!message.is_object() || message["id"] != id) continue;  // the greeting, or an event
    if (message.contains("return")) return std::move(message["return"]);
    throw Error(Error::kFailed, "QEMU refused {}: {}", command, text_at(message["error"], "desc"));
  } while (now() < deadline_);
  throw Error(Error::kUnknown, "QEMU did not answer {} in time", command);
}

std::string Monitor::query(const std::string& command, const std::string& key) {
  return text_at(execute(command), key);
}

}  // namespace gangway::guest::qemu
