package sim

import (

)
