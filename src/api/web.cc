#include "api/web.h"

namespace gangway::api {

void add_web_page(Routes& routes) {
  const std::map<Path, std::string> types{{".html", "text/html; charset=utf-8"},
                                          {".css", "text/css; charset=utf-8"},
                                          {".js", "text/javascript; charset=utf-8"},
                                          {".svg", "image/svg+xml"}};
  const std::map<Path, std::string> files{
#include "web_files.inc"
  };
  for (const auto& [name, content] : files) {
    routes.add("GET /" + (name == "index.html" ? "" : name.string()),
               Response{types.at(name.extension()), content});
  }
}

}  // namespace gangway::api
