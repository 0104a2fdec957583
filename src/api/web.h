#pragma once

#include "api/routes.h"

namespace gangway::api {

// Serves the files of web/, which are built into the program.
void add_web_page(Routes& routes);

}  // namespace gangway::api
