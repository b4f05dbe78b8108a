# Random coasts
