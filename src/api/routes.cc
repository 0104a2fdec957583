#include "api/routes.h"

#include <absl/strings/str_split.h>

namespace gangway::api {
namespace {

std::vector<std::string> split(std::string_view text, char separator) {
  return absl::StrSplit(std::string(text), separator, absl::SkipEmpty());
}

// The placeholders' values, or nothing if the request does not match. Nothing is unescaped: every
// name and number that a URL may carry here is plain.
std::optional<Json> match(std::string_view pattern, const Request& request) {
  // Others go by the path's text, so a path has only one spelling.
  const std::string_view path = request.path();
  if (!path.starts_with('/') || path.find("//") != std::string_view::npos) return std::nullopt;
  const auto wanted = split(pattern, '/');
  const auto found = split(fmt::format("{} {}", request.method, request.path()), '/');
  if (wanted.size() != found.size()) return std::nullopt;
  Json values = Json::object();
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i].starts_with('{')) {
      values[wanted[i].substr(1, wanted[i].size() - 2)] = found[i];
    } else if (wanted[i] != found[i]) {
      return std::nullopt;
    }
  }
  return values;
}

// Refuses a body that is too deep or has too many entries, at a fraction of the cost of parsing it.
void check_shape(std::string_view json) {
  constexpr size_t kMaxDepth = 32;
  std::string open;  // brackets
  size_t entries = 0;
  for (size_t i = 0; i < json.size(); ++i) {
    const char each = json[i];
    if (each == '"') {
      for (++i; i < json.size() && json[i] != '"'; ++i) i += json[i] == '\\';
    } else if (each == '[' || each == '{') {
      open += each;
    } else if ((each == ']' || each == '}') && !open.empty()) {
      open.pop_back();
    }
    entries += each == '[' || (each == ',' && open.ends_with('['));
    if (open.size() > kMaxDepth)
      throw Error(Error::kInvalid, "the request is nested over {} levels deep", kMaxDepth);
    if (entries > Routes::kMaxListEntries) {
      throw Error(Error::kInvalid, "the request's lists have over {} entries; send it in parts",
                  Routes::kMaxListEntries);
    }
  }
}

Task<> read_body(std::string_view body, google::protobuf::Message& message) {
  constexpr size_t kMostReadOnLoop = 16 * kKiB;  // so ordinary requests keep their order
  const auto read = [&] {
    check_shape(body);
    parse_json(body, message, UnknownFields::kRefuse);
  };
  if (body.size() <= kMostReadOnLoop) co_return read();
  co_await blocking().run(read);
}

}  // namespace

void Routes::add(std::string pattern, Server::Handler handler) {
  routes_.emplace_back(std::move(pattern), std::move(handler));
}

void Routes::add(std::string pattern, Response always) {
  add(std::move(pattern),
      [always = std::move(always)](const Request&) -> Task<Response> { co_return always; });
}

Task<Response> Routes::answer(const Request& request) const {
  for (const auto& [pattern, handler] : routes_) {
    if (match(pattern, request)) return handler(request);
  }
  throw Error(Error::kNotFound, "there is no {:.10} {:.100}; docs/api.md lists what there is",
              request.method, request.path());
}

Task<> Routes::fill(google::protobuf::Message& message, std::string_view pattern,
                    const Request& request) {
  if (!request.body.empty()) co_await read_body(request.body, message);

  Json fields = *match(pattern, request);
  if (request.target.size() > request.path().size()) {
    for (const std::string& pair : split(request.target.substr(request.path().size() + 1), '&')) {
      const size_t equals = std::min(pair.find('='), pair.size());
      const std::string name = pair.substr(0, equals);
      if (equals + 1 >= pair.size() && pattern.ends_with("/v1/vms"))  // it would stand for all
        throw Error(Error::kInvalid, "the URL gives `{:.100}` no value", name);
      if (!fields.emplace(name, pair.substr(std::min(equals + 1, pair.size()))).second)
        throw Error(Error::kInvalid, "the URL gives `{:.100}` twice", name);
    }
  }
  const std::unique_ptr<google::protobuf::Message> from_url(message.New());
  parse_json(print_json(fields), *from_url, UnknownFields::kRefuse);
  message.MergeFrom(*from_url);
}

}  // namespace gangway::api
