#pragma once

#include "state/model/server_options.h"
