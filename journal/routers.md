# routers
